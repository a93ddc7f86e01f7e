# strangers-crowd-out-mirrors-readers

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** A caller with no key and no token held 1,024 connections to a mirror, each with a request for `/healthz` whose body never came. It opened another whenever one was closed.
In three trials, 59 of 60 runs of `cairnctl link --mirror` failed with a closed connection, and twice a reader's `cairnctl watch` lost its own. With 1,000 such connections nothing failed.
`/readyz` still said `ok` in six of six tries.

**Cause.** `ration.follow` (`internal/net/web/ration.go`) learns a caller's key only from a `*tls.Conn`. A mirror's listener gives an `optionalConn`, so all its callers count as one stranger, whatever key or token they show.
Among one caller's connections the idle ones go first, and a reader's is idle during its handshake and between two requests. The stranger's stay busy, since nothing times the body of a request that needs no key.

**Open.** I would have `access.guard` tell the ration whose connection it is, which covers tokens too. A request that is refused, or needs no key, should get a read deadline. A new connection should not be the first to go.

**Test.** `lab/cases/answers/strangers-crowd-out-mirrors-readers`.
