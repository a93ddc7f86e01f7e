# Who may read a mirror

**The problem.** Any local user of a mirror's machine could read the whole view. The fix had to leave `cairnctl`, Go programs, the manual's `curl` lines and the console working with no new flag.

| Option | Verdict |
|---|---|
| A random token in a file beside the configuration | Not built. The package runs the mirror as a user of its own, in a closed folder, so no rightful user could read it. Each mirror would have another, and nothing would revoke it. |
| Mutual TLS, as at a controller | Not built. Browsers take no Ed25519 client certificates, and plain calls are what a mirror is for. |
| A Unix socket | Not built. No browser can use one. |
| A token that the caller signs with its reader's key | Built (dbdd4f8c). Every client has that key already, the mirror keeps no secret, and the plan revokes it. |

That leaves `curl` and the browser of whoever has just started the mirror. They can read its key, so a token would keep nothing from them. The mirror looks the connection up in `/proc/net/tcp`, and lets in root and its own user.
The kernel lists a closed socket as root's, so only one with an inode counts. The look-up reads the whole table, once for each connection that has no good token. Where there is no such table, everyone needs a token.

**Limits.** A token is a bearer's, in plain HTTP, and good at every mirror of the cluster. A local user who takes the port while the mirror is down can collect a client's, which lasts 15 minutes.
A proxy or a tunnel that runs as root lets its callers in, as it did before. A mirror that is cut off does not learn that a key was removed. The browser's prompt was not tried in a browser; the header that causes it is tested.
