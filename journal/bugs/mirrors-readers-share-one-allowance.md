# mirrors-readers-share-one-allowance

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** Two readers with keys of their own called a mirror at its default address. Once the first held four versions, the second's first hold was refused: "this reader holds 4 versions already".
While the first had 256 requests in progress, the second's `cairnctl link --mirror` failed: "this reader has too many requests in progress". With the first at another IP address, both worked.

The [limits](../../docs/reference/limits.md#readers) are stated for one reader, and the threat model says that a reader's key cannot keep others out. A mirror listens on 127.0.0.1 by default, and the manual shares it through a proxy. So all its readers usually have one address.

**Cause.** `Mirror.handler` sets `api.Config.Anonymous`, so `service.identify` goes by the caller's IP address. `access.guard` has proved the caller's key by then, and does not pass it on. By reading, the 4,000 requests a second and the turns are shared in the same way.

**Fix** (another model). The API goes by the key that `access.guard` has admitted, and `Anonymous` is gone. The mirror's own limits on watchers, searches and listings had the same fault: one key could take them all. A reader's first call of each kind is now taken even past the limit, as its first hold is.

**Cost.** Programs that share a key share its allowance at a mirror, as at a controller. Each key in the plan can add one hold, watch, search and listing to the limits.

**Tests.** `lab/cases/answers/mirrors-readers-share-one-allowance`; `TestEachReaderOfAMirrorHasItsOwnAllowance`.
