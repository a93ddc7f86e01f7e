# not-found-hides-stale

**Found by** the tester of the clients and connectors (a model).

**How it showed.** A link was added while a mirror was cut off. Through that mirror, `cairnctl link` and the plain `Link` call said that the port
had no link, with no version and no tag.

**Cause.** "Not found" travels as an error, and the commands and the plain handlers drop the tag that comes beside it.

**Test.** `TestAStaleNotFoundSaysThatItIsStale` in internal/cli/read.

**Open.**
