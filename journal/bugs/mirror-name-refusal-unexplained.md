# A mirror refused its host name with a bare 421

**Found by** a tester (a model), who gave `--mirror` a host name.

**Cause.** The refusal was plain text, which the API's clients drop. It was also needless: the list of names guards against other sites' pages, and no page can prove a key.

**Fix.** A caller that proves a key by TLS may use any name. The others get the reason in their own protocol, still with 421 or 403 where that has a status.

**Test.** `TestAnUnlistedNameIsRefusedInTheCallersProtocol`, and `lab/cases/ops/mirror-name-refusal-unexplained`.
