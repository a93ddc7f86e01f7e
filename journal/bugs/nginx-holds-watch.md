# A watch through nginx prints nothing, and fails

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: admitted.

**How it showed.** A mirror was shared through nginx 1.22 with only `proxy_pass`. `route`, `history`, `export` and `token` worked through it.
`cairnctl watch` printed nothing, not even a drain, and ended after 10 s with "the mirror has not answered for 10s", though the mirror was fresh.
It showed in 2 of 2 runs of the case with nginx, and by hand with TLS, with HTTP/2 and under a path. With `proxy_buffering off`, the control, it printed the drain in 2 of 2. It also worked with `grpc_pass`.

**Promise.** docs/operating/mirror.md says to "put a proxy with TLS in front of it", names `hosts` as all that this needs, and says that `watch` "prints each change of the view as it commits". **Class:** refusal.

**Cause.** nginx buffers a response by default, and a watch's messages are small. The mirror does not send `X-Accel-Buffering: no` on its streams, which turns that off, and the manual does not mention buffering.
The header was not tried. The `cairnctl` of 13b75d06 was silent through the same proxy too.

**Fix** (another model). The mirror sends that header with every answer. The fixer had no nginx, so the case ran with its stand-in.

**Test.** `TestAProxyIsToldNotToHoldAWatchBack`, and the case.
