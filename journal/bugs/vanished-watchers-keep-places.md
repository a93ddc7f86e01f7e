# Watchers whose machines had vanished kept their places

**Found by** a tester (a model), who cut the power of a site with 256 watchers.

**How it showed.** New watches were refused for 105 s, where the manual says 30.

**Cause.** The mirror counted only the time in a blocked write, and heartbeats of 200 bytes first had to fill the socket.

**Fix.** Its connections have a `TCP_USER_TIMEOUT` of 30 s. The count stays, for a stream of HTTP/2 that stalls on a live connection.

**Test.** `TestTheKernelDropsAReaderThatAcknowledgesNothing`, and `lab/cases/ops/vanished-watchers-keep-places`.
