# The audit of the documents

An independent audit of f7b7a14 listed eleven contradictions between its documents (K), and twelve exceptions that were
weaker than the product's goals (W). This is what became of each. The review searched the documents for each claim; it did
not read them whole.

| Item | Subject | Now |
| --- | --- | --- |
| K1, W1 | When a returned change is durable | Every change is durable before it returns (1 to 4). |
| K2 | A repair beside another host's server | The owner record refuses it, and all pages say so. |
| K3 | Locks of a fenced node in a server restart | They survive, but for the remainder of 24. |
| K4 | Errors of mail servers in a pause or restart | A holder of a lost lock is killed (44), and `docs/mail-servers.md` says so. |
| K5 | Rolling upgrades | The changelog names the new protocol version. |
| K6 | `umount` and mount options | `umount` fails unless the node has left (63). The ignored options are listed. |
| K7 | Callers with capabilities in a `chmod` race | Both pages name them. |
| K8 | The control file's 256-byte name | It is listed as a difference, and exists only if enabled. See also 167. |
| K9 | `syncfs` loses a closed file | Fixed (4). |
| K10 | `enable`, and "every error" | The first is listed as obsolete, and the second links its limits. |
| K11 | Kernel caches and early listings | Both mechanisms were removed (41, 15). |
| W2 | Spurious errors | Open for callers that the node cannot inspect (29, 57), and in 55 and 59. |
| W3 | What observers see of a rename | Open: 30 and 59. A traversal of several directories is not atomic, as on a local disk. |
| W4 | Stopped clocks | Calls are fresh. Mappings are not (28). |
| W5 | What a fenced node loses | No returned write. Open: 23, 24, 30. |
| W6 | Differences from a local disk | Cycles over several files and `syncfs` are fixed. Open: 20, 26, 63. Shared mappings are refused, which is weaker than before. inotify and file handles are still per mount, and reads set no access time. |
| W7 | Calls that are not atomic | A failed `ZERO_RANGE` is fixed (8). Large writes and `fallocate` can be partial after a crash, as on a local disk. |
| W8 | 40,000 renames a second | Missed, by more than before. |
| W9 | Older images and damaged journals | Narrowed. Open: 10, 11. |
| W10 | Split appends and offsets | Open: 30, 95. |
| W11 | Stalls above 3 s | Open: 36. |
| W12 | Coherent shared mappings | They are refused by default (42, 43, 45). |
