# Who may read a mirror

**The problem.** Any local user of a mirror's machine could read the whole view. The fix had to leave `cairnctl`, Go programs, the manual's `curl` lines and the console working with no new flag.

| Option | Verdict |
|---|---|
| A random token in a file beside the configuration | Not built. The package runs the mirror as a user of its own, in a closed folder, so no rightful user could read it. Each mirror would have another, and nothing would revoke it. |
| Mutual TLS, as at a controller | Not built. Browsers take no Ed25519 client certificates, and plain calls are what a mirror is for. |
| A Unix socket | Not built. No browser can use one. |
| A token that the caller signs with its reader's key | Built (dbdd4f8c). Every client has that key already, the mirror keeps no secret, and the plan revokes it. |

**A wrong guess: the socket's owner.** That left `curl` and the browser of whoever had just started the mirror. They can read its key, so we thought that a token would keep nothing from them. The mirror looked each connection up in `/proc/net/tcp`, and let in root and its own user.
But a program that forwards bytes lends its user to its callers. Knowing proxies by their headers mended one case and left the bare tunnel. Now every caller needs a token. The cost: root's `curl` and browser need one too, and `cairn-lab` prints a password for its console.

## One mirror for each token

A token was good at every mirror, so whoever took the port of a mirror that was down collected a key to all of them.

| Option | Verdict |
|---|---|
| Name the address that was dialled | Not built. The mirror cannot tell its own addresses behind a tunnel, a NAT or a mapped port, and the `Host` header is the thief's to choose. |
| Sign each request | Not built. The thief replays that request, and one request reads the whole network. |
| Mutual TLS between the Go client and the mirror | [Built later](bugs/false-mirror-relays-challenge.md). It alone stops a man in the middle. The same port must serve plain HTTP, and a proxy still needs tokens. |
| Name the mirror's key | Built, for `cairnctl token`, whose output must outlast restarts. The command now asks the mirror, so that must be running. |
| Name a challenge that the mirror draws at each start | Built, for the Go client. It learns it from a 401, at the cost of one round trip at its first call and after each restart of the mirror. |

The first draft signed the challenge as it came. A false mirror could then have given a true one's key as its challenge, and got a lasting token. So the client signs its hash.

**Limits.** A [man in the middle](bugs/false-mirror-relays-challenge.md) can still read, if the caller asks for `http://`. A browser's or `curl`'s token is a password for one mirror, and goes to whoever has its port. A token with no audience, which only earlier releases sign, is still good at every mirror, so that their clients go on working.
A mirror that is cut off does not learn that a key was removed.
