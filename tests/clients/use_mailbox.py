"""Usage: use_mailbox.py {Maildir,mbox} PATH {add NAME COUNT,remove COUNT}

`add` stores COUNT messages. `remove` waits for COUNT messages, and prints the
subject of each that it removes.
"""

import contextlib
import mailbox
import sys
import time


@contextlib.contextmanager
def open_locked_mailbox(format_name, path):
    while True:
        box = getattr(mailbox, format_name)(path)
        with contextlib.closing(box):
            try:
                box.lock()
            except mailbox.ExternalClashError:
                time.sleep(0.005)
                continue
            yield box
            return


def make_body(subject):
    return f"{subject}\n" * 300


def add_messages(format_name, path, name, count):
    for index in range(int(count)):
        subject = f"{name}-{index}"
        with open_locked_mailbox(format_name, path) as box:
            box.add(f"Subject: {subject}\n\n{make_body(subject)}")


def remove_messages(format_name, path, count):
    remaining_count = int(count)
    while remaining_count > 0:
        with open_locked_mailbox(format_name, path) as box:
            for key, message in box.items():
                assert message.get_payload() == make_body(message["Subject"])
                print(message["Subject"])
                box.remove(key)
                remaining_count -= 1
        time.sleep(0.02)


actions = {"add": add_messages, "remove": remove_messages}
actions[sys.argv[3]](*sys.argv[1:3], *sys.argv[4:])
