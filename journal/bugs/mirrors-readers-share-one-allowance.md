# mirrors-readers-share-one-allowance

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** Two readers with keys of their own called a mirror at its default address. Once the first held four versions, the second's first hold was refused: "this reader holds 4 versions already".
While the first had 256 requests in progress, the second's `cairnctl link --mirror` failed: "this reader has too many requests in progress". With the first at another IP address, both worked.

The [limits](../../docs/reference/limits.md#readers) are stated for one reader, and the threat model says that a reader's key cannot keep others out. A mirror listens on 127.0.0.1 by default, and the manual shares it through a proxy. So all its readers usually have one address.

**Cause.** `Mirror.handler` sets `api.Config.Anonymous`, so `service.identify` goes by the caller's IP address. `access.guard` has proved the caller's key by then, and does not pass it on. By reading, the 4,000 requests a second and the turns are shared in the same way.

**Open.** I would pass the key in the request's context, and have `identify` use it. `holds.anonymous` could then go.

**Test.** `lab/cases/answers/mirrors-readers-share-one-allowance`.
