# A mirror refused lawful HTTP

**Found by** a tester (a model), who read RFC 9110 beside the code.

**How it showed.** A good token after `bearer` in lower case got 401. A load balancer's check in HTTP/1.0, with no `Host`, got 421.

**Cause.** The code cut the exact text `Bearer `, and took an empty name for an unlisted one.

**Fix.** The scheme is compared without case, and may be followed by several spaces. A missing `Host` is served, as no browser can send one, and a name may end in a dot. Every 401 now has a `Bearer` challenge by RFC 6750; a script's request had none at all.

**Test.** `TestAMirrorFollowsTheRulesOfHTTP`, and `lab/cases/ops/mirror-refuses-lawful-http`.
