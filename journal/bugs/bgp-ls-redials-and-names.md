# BGP-LS called a failing peer every 2 s, and sent names in UTF-8

**Found by** a reader (a model), with RFC 4271 and RFC 9552 beside the code.

**Fix.** The wait doubles from 2 s to a minute, with jitter. It starts afresh after a session that lasted a minute, so a peer that takes the session and then drops it is spared too. It also does when the mirror ended the session for a stale view, which is no fault of the peer's. A port's name that is not ASCII goes in Punycode. `CairnBGPSessionDown` fires after 5 minutes.

The doubling stood in nine files, and is now `internal/process/backoff`.

**Test.** `internal/mirror/bgpls/redial_test.go`, and `deploy/alerts_test.yml`.
