# not-found-hides-stale

**Found by** the tester of the clients and connectors (a model).

**How it showed.** A link was added while a mirror was cut off. Through that mirror, `cairnctl link` and the plain `Link` call said that the port had
no link, with no version and no tag.

**Cause.** "Not found" travels as an error, and the commands and the plain handlers dropped the tag that came beside it.

**Fix.** The error's text ends with the tag, in the words of the commands' first line (`lookup.Tagged`): in the client, a local copy, the plain calls
and a mirror's searches.

**Test.** `TestAStaleNotFoundSaysThatItIsStale` in internal/cli/read, and two rows of `TestJSONCalls` in internal/query/api.

**Cost.** None. A plain caller gets the tag only as text.

**What did not work.** The finder's script first passed for the wrong reason: the new link reached the mirror in the moment after the cut. With 2 s
between the two it showed the tag.
