# strangers-crowd-out-mirrors-readers

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** A caller with no key and no token held 1,024 connections to a mirror, each with a request for `/healthz` whose body never came. It opened another whenever one was closed.
In three trials, 59 of 60 runs of `cairnctl link --mirror` failed with a closed connection, and twice a reader's `cairnctl watch` lost its own. With 1,000 such connections nothing failed.
`/readyz` still said `ok` in six of six tries.

**Cause.** `ration.follow` (`internal/net/web/ration.go`) learns a caller's key only from a `*tls.Conn`. A mirror's listener gives an `optionalConn`, so all its callers count as one stranger, whatever key or token they show.
Among one caller's connections the idle ones go first, and a reader's is idle during its handshake and between two requests. The stranger's stay busy, since nothing times the body of a request that needs no key.

**Fix** (another model). `access.guard` tells the ration whose connection it is, once the plan has admitted that key or token. A key that is only proved does not count, since a stranger can make any number.
Every reader still begins as a stranger. So a stranger's connections are kept in three lists, new, idle and busy, and the oldest of the longest goes.
A stranger that calls again at once displaces the next, round and round. So the server pauses for a millisecond after each, which leaves a newcomer a third of a second at least to show its key, and a second if the crowd is all of one kind.
A read deadline was turned down: the stranger calls again, and there are other ways to stay busy, such as not reading the answer.

**Cost.** A server that is full of strangers takes at most 1,000 new connections a second.

**Left.** Strangers with more connections than the kernel's backlog can delay or drop a reader's first packet. Only a firewall helps there.

**Tests.** `lab/cases/answers/strangers-crowd-out-mirrors-readers`; `TestBusyStrangersDisplaceOnlyEachOther`.
