# Security review

Reading each accept loop and each check that Linux makes in `inode_permission` found three gaps.

| Gap | Options | Choice |
| --- | --- | --- |
| Connections counted against the limit of 2,048 from `accept`, so idle ones without the key kept a fenced node from rejoining | A shorter handshake timeout only raises the rate needed. A limit for each address fails behind NAT. | A separate limit that closes the oldest handshake: a member needs a few round trips, and 2,048 newer connections would have to arrive within them. |
| Each refused connection wrote a log line | | At most one a second, with a count |
| Without `default_permissions`, the kernel's `fs.protected_hardlinks` check passes for every regular file, so a user could link another's mailbox | Follow each node's sysctl, or always apply the rule | Always: it is Debian's default, and nodes cannot disagree. |

inotify has the same cause, but sends the node no request, so it is listed as a limit.
