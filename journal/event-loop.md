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
2. **Edge-triggered epoll, with the TLS library reading the socket through callbacks.** Chosen.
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

## The TLS library

On 64 nodes, OpenSSL 3.0 took 9% of the busy samples. For a short record most of that was not AES
but parameter lookups by name, allocation and the error queue. The library must do TLS 1.3 with an
external pre-shared key, for `nbdinfo` and fio, and be in Debian 12.

| Option | Verdict |
| --- | --- |
| GnuTLS 3.7 | Chosen. It has the same AES-NI code, and libnbd uses it too |
| wolfSSL 5.5 | Not timed: Debian builds it without AES-NI, and under the GPL |
| Kernel TLS | Not timed: the test machine's kernel lacks it, and we want no second path |
| Handshake by a library, records by our own code | Rejected as hand-written protocol code for cryptography, and again [after it was built](tls-records.md) |

`build/record_cost` (`experiments/tls_libraries`) encrypts and decrypts one message in memory. Two
runs on a busy machine, in µs; "cold" first evicts the core's caches.

| Bytes | OpenSSL | GnuTLS | OpenSSL, cold | GnuTLS, cold |
| --- | --- | --- | --- | --- |
| 64 | 1.09, 1.76 | 0.52, 0.86 | 2.46, 3.91 | 1.17, 1.94 |
| 4,096 | 4.06, 4.63 | 2.40, 4.14 | 4.36, 7.68 | 3.10, 5.55 |
| 262,144 | 142, 245 | 130, 216 | 147, 256 | 203, 222 |

In the nodes' and generator's profile, the library fell from 0.38 to 0.23 of the samples in our own
code. GnuTLS reads a record's header and body separately, so the socket now has the read-ahead
buffer. It also replaces its keys by itself after 2^24 records, which OpenSSL never did here.

## System calls for each delivery

64 nodes, `hot`, from the `net.*` counters. None is speculative, so the way to fewer calls is fewer
packets.

| | `send` | `recv` | `epoll_wait` | `timerfd_settime` |
| --- | --- | --- | --- | --- |
| Node, at first | 8.0 | 5.9 | 16.2 | 0.5 |
| Node, with lock returns in shared packets and cached directory entries | 6.7 | 6.5 | 10.9 | 0.3 |
| Node, with lazy replies too | 6.6 | 5.6 | 10.7 | 0.3 |
| Block server, before lazy replies | 3.7 | 2.9 | 3.3 | 1.3 |
| Block server, with them | 2.8 | 2.9 | 3.2 | 1.3 |

A *lazy* write is a home write that travels with a journal record; its reply waits for the record's.
The client asks for that by a flag, because the server cannot tell it from a write for which another
node waits. One pair of runs showed no change in the rate (20,643 and 20,139 a second).

## Details

- **Input is read inside `receive`,** not when epoll reports it. The span that a caller holds cannot
  move, a caller that stops reading applies backpressure, and read-ahead is bounded by one 128 KiB
  buffer. A short read marks the socket as drained, except after a hangup, whose edge is not repeated.
- **The timerfd is reprogrammed only for an earlier deadline.** A timeout that moves later with every
  reply costs one early wakeup in each period instead of a system call for each message.
- **`post` writes its eventfd only if the loop is blocked.**
- **`epoll_wait` is retried after EINTR,** so a process that resumes from SIGSTOP reads the replies
  that arrived meanwhile before its timeouts fire.
- **A message of 256 KiB or more is encrypted from the caller's buffer,** as far as the socket takes it.
- **Plain text that was read ahead of `start_tls` goes to the handshake.** Otherwise it would be
  taken for authenticated input.

## What did not work

- **Polling before blocking** (`EventLoop::set_polling_duration`). With 50 us on the overloaded
  machine, a round trip rose from 30 us to between 90 and 131 us, probably because the poller held
  the core that its peer needed. `delivery-cost.md` has the later results with idle cores.
- **Reno in place of the machine's BBR,** in case pacing delayed messages: a journal write took
  1.37 against 1.33 ms.
- `std::ranges::copy` into a span's iterator is an inline loop in libstdc++ 12, not `memmove`.
  It was 7% of the 1 MiB profile. The gain from replacing it was not measured separately.
