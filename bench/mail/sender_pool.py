"""SMTP or LMTP sessions that share a list of messages. Each has a process, so that the
interpreter's lock does not limit their rate."""

import multiprocessing
from collections.abc import Callable
from typing import Any, Self

from servers import CLIENT_TIMEOUT_SECONDS, SubmissionClient


class SenderPool:
    def __init__(self, connect_sender: Callable[[], SubmissionClient],
                 messages: list[tuple[str, bytes]], session_count: int) -> None:
        """Each of `messages` is a user and a content."""
        context = multiprocessing.get_context("fork")
        self._connect_sender, self._messages = connect_sender, messages
        self._next_index: Any = context.Value("i")
        self._accepted_count: Any = context.Value("i")
        self._connected, self._started = context.Barrier(session_count + 1), context.Event()
        self._processes = [context.Process(target=self._run_session, daemon=True)
                           for _ in range(session_count)]

    def __enter__(self) -> Self:
        for process in self._processes:
            process.start()
        self._connected.wait(CLIENT_TIMEOUT_SECONDS)
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        for process in self._processes:
            if exception_type:
                process.kill()
            process.join()

    def start_sending(self) -> None:
        self._started.set()

    def get_accepted_count(self) -> int:
        """Raises RuntimeError if a session has failed."""
        for process in self._processes:
            if process.exitcode:
                raise RuntimeError(f"a session has exited with code {process.exitcode}")
        return int(self._accepted_count.value)

    def _run_session(self) -> None:
        with self._connect_sender() as client:
            self._connected.wait(CLIENT_TIMEOUT_SECONDS)
            self._started.wait()
            while (index := self._take_index()) < len(self._messages):
                client.submit_message(*self._messages[index])
                with self._accepted_count.get_lock():
                    self._accepted_count.value += 1

    def _take_index(self) -> int:
        with self._next_index.get_lock():
            self._next_index.value += 1
            return int(self._next_index.value) - 1
