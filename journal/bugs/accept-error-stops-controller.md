# accept-error-stops-controller

**Found by** a reviewer of the code (a model), who then showed it on the real programs.

**How it showed.** One `accept` at the metrics address failed with ENOMEM, and the controller ended. Its API and a mirror were served in the same way.

**Cause.** `http.Server.Serve` retries only the errors that call themselves temporary.

**Fix.** All of them use `web.Serve`, whose listener calls every error temporary except its own closing.

**Test.** `TestAServerOutlastsAFailedAccept`.

**Cost.** None.
