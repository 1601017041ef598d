# The event loop

## Problem

64 nodes and their servers exchange hundreds of thousands of small messages a second, all under TLS,
on the cores that also run the filesystem. The least that a lone message can cost with sockets and
epoll is three system calls: `send`, `epoll_wait` and `recv`. Messages that one loop iteration
produces should share them. Leases need CLOCK_BOOTTIME, and `--flush-latency 1ms` needs timers well
below a millisecond.

## Options

1. **Asio's reactor with `asio::ssl`.** The first plan, and the least code of our own. In Boost 1.81
   a read is first tried speculatively, and a short read does not mark the socket as drained, so a
   reader that then waits pays a `recv` that fails with EAGAIN. `async_wait` avoids that call but
   makes an `epoll_ctl` instead. The scheduler also polls again between handlers.
2. **Edge-triggered epoll, with OpenSSL reading the socket through a custom BIO.** Chosen.
3. **io_uring, or kernel TLS.** Not built. io_uring would merge the three calls but not the TCP
   work inside them. OpenSSL 3.0 offloads only the sending side of TLS 1.3 to the kernel.

Asio remains for address parsing, name resolution and signals, off the hot path.

## Measurements

`experiments/event_loop/ping_pong.cc` has both designs. Build with `-DTANDEMFS_EXPERIMENTS=ON` and
run `taskset -c 29 build/ping_pong --tls --rounds 5000 [--asio]`. Both threads share one core, so a
message includes one context switch.

The machine was a 32-core AMD EPYC virtual machine that other jobs kept at a load of about 100.
Absolute times are therefore inflated: the first two rows read 10.5 and 12.8 us at a load of 23. The
two designs ran alternately, 7 times each.

| CPU for each message, us: median (range) | epoll | Asio |
| --- | --- | --- |
| 64 bytes, plain | 12.9 (12.6 to 13.1) | 14.5 (14.1 to 14.9) |
| 64 bytes, TLS | 17.1 (15.2 to 19.5) | 20.7 (20.4 to 21.9) |
| 64 bytes, TLS, 32 in a batch | 0.67 (0.64 to 0.71) | 0.72 (0.72 to 0.77) |
| 4 KiB, TLS | 21.8 (21.2 to 23.6) | 25.4 (24.8 to 25.9) |
| 1 MiB, TLS | 1968 (1704 to 3127) | 2042 (1948 to 3350) |
| System calls for each lone message (`strace -c`) | 3.0 | 4.9 |

The batch row favours Asio, which moves the batch with one call where the streams make 32. A TLS
round trip of 64 bytes took 26 us on one core at a load of 23, and 30 us unpinned at a load of 100.

In the lone TLS case, `perf` puts 74% of the time in the kernel, 21% in OpenSSL and libc, and 4% in
our code. Batching is the only large gain, a factor of 25, which is why `Stream::send` only buffers
and the loop sends once no coroutine is ready. For 1 MiB messages, 44% is AES-GCM.

## Details

- **Input is read inside `receive`,** not when epoll reports it. The span that a caller holds cannot
  move, a caller that stops reading applies backpressure, and read-ahead is bounded by one 128 KiB
  buffer. A short read marks the socket as drained, except after a hangup, whose edge is not repeated.
- **The timerfd is reprogrammed only for an earlier deadline.** A timeout that moves later with every
  reply costs one early wakeup in each period instead of a system call for each message.
- **`post` writes its eventfd only if the loop is blocked.**
- **`epoll_wait` is retried after EINTR,** so a process that resumes from SIGSTOP reads the replies
  that arrived meanwhile before its timeouts fire.
- **Plain text that was read ahead of `start_tls` goes to the handshake.** Otherwise it would be
  taken for authenticated input.

## What did not work

- **Polling before blocking** (`EventLoop::set_polling_duration`). With 50 us on the overloaded
  machine, a round trip rose from 30 us to between 90 and 131 us, probably because the poller held
  the core that its peer needed. It is off by default, and has not been measured with idle cores.
- `std::ranges::copy` into a span's iterator is an inline loop in libstdc++ 12, not `memmove`.
  It was 7% of the 1 MiB profile. The gain from replacing it was not measured separately.
