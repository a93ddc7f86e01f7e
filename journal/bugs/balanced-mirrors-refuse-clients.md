# Two mirrors behind one proxy refuse every client

**Found by** a model tester of the fixes, at 0effc1ae, by reading 0f39d212. The case is in `admitted`.

**How it showed.** A proxy sends each request to the next of two fresh mirrors. 10 of 10 `cairnctl link --mirror PROXY` failed with "the token is for another mirror", in 2 of 2 runs.
All succeeded in 2 of 2 controls with one mirror behind the proxy, and in one run of 13b75d06 with both.

**Promise.** "You can run as many as you need", a mirror is shared through a proxy, and `cairnctl` and the Go client need do "nothing" about tokens. The manual does not mention load balancers, or ask for sticky sessions.

**Class.** hang.

**Cause.** `signing.RoundTrip` (net/remote/token.go) keeps one challenge and repeats a request once. The repeat, with the first mirror's challenge, goes to the second. Each mirror draws its own challenge, so by the code a shared key would not help.

**Fix.** The client remembers the last eight challenges of an address, and sends a token for each.

**Test.** `TestAProxyMayShareCallsAmongMirrors` in `internal/mirror`, and `lab/cases/admitted/balanced-mirrors-refuse-clients`.

**Test.** `lab/cases/admitted/balanced-mirrors-refuse-clients`.
