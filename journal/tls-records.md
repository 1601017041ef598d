# TLS records

## Problem

A delivery takes about 17 TLS records in all processes, most of them short. GnuTLS and its helpers had 7% of a node's samples, 9% of the block server's and 14% of the lock servers'.
Under callgrind, AES-GCM was half of those instructions, but under a third of their instruction-cache misses. The rest was the record layer: five allocations for a pair of records,
three copies of each byte sent and two of each byte received, and a mutex around the key's epoch.

## Options

| Option | Verdict |
| --- | --- |
| Another library | [Measured](event-loop.md#the-tls-library): OpenSSL 3.0 costs twice as much for a record. Debian 12 has no other with TLS 1.3, an external key and AES-NI |
| Kernel TLS | The test kernels lack it, so it would be a second path, and untested. GnuTLS 3.7 also cannot update a key under it |
| A cipher library with VAES, such as Intel's | Not built. It runs only on x86, and could save at most the 5 µs of AES-GCM in a node |
| GnuTLS for the handshake and the cipher, and our own framing | Built, measured below, and taken out again |
| **GnuTLS's record layer** | Kept; see [the decision](#decision) |

The framing is what kernel TLS does: the header, the nonce, the content type, alerts and key updates, in 190 lines. Nothing is interpreted before it is authenticated except a record's type and length.
`tls_test.cc` checks it against GnuTLS as client and server, `ImageServerTest` against libnbd, and `tls_records_test.cc` with records that no library sends.
`experiments/tls_libraries/own_records.patch` has the code and those tests.

## Gain

Callgrind, one node of four with one mount, 23 FUSE requests and 5.8 sends for a delivery:

| For one delivery | GnuTLS's records | Ours |
| --- | --- | --- |
| Instructions of TLS, with the cipher | 66,500 | 46,900 |
| Their simulated misses in a 32 KiB instruction cache | 1,570 | 730 |
| Allocations of the whole node | 64 | 38 |

Two clusters of 8 nodes with 8 mounts ran at the same time, bound to the same 8 CPUs of a loaded machine, on tmpfs and without profile-guided optimization. CPU µs for a delivery in four intervals of 3 s, during which the other load fell:

| | GnuTLS's records | Ours |
| --- | --- | --- |
| Node | 999, 795, 699, 575 | 865, 752, 650, 554 |
| Lock servers | 191, 122, 117, 84 | 153, 101, 95, 86 |
| Block server | 339, 216, 226, 178 | 272, 211, 204, 197 |

So a node gains about 5% and the lock servers about 15%. The block server's gain is within the noise.

## Decision

The gain is about 4% of all CPU time, and it would meet the budget of 30 allocations, which the library's 26 more exceed. Against that stand 280 lines that choose nonces and update keys,
that no security update of Debian would reach, and that had already needed an override of two of the library's extensions. The library stays. If kernel TLS becomes common, it gives the same saving without that code.

## What went wrong

- `gnutls_record_get_max_size` returns the limit for receiving, and no function returns the peer's. A test with a limit of 512 bytes found that. The server therefore declines both extensions that shorten records.
- The same override in the client made every handshake fail. It is not needed there, because the client connects only to these servers.

## Other checks

- `openssl s_client` completed a retried handshake, a key update with a request, and an exchange with padded records and with `-maxfraglen 512`.
- The tests pass with `GNUTLS_CPUID_OVERRIDE` set to 0x1, 0x2, 0x4 and 0xa, which select other implementations of the in-place encryption.
- Writing and reading 1,000 MiB took the writer 0.87 to 0.95 s of user time against 0.85 to 0.92, the reader 0.62 to 0.75 against 0.67 to 0.85, and the block server 2.55 to 2.67 against 2.69 to 2.87.
