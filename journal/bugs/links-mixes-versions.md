# links-mixes-versions

**Found by** a tester (a model), by reading the new `links`.

**How it showed.** `cairnctl links --from c1` named version 14, which had two faults, and showed one. The test then found that a switch with both foreign flows and a full table showed only the first, though each alert sends the operator there.

**Cause.** The links and the conditions were two reads of the newest version. They usually share one poll, which hid it, but not with `--from`. And the list took one fault for each switch.

**Fix.** The command holds one version for both reads, and lists every such fault.

**Test.** `TestLinksShowsTheFaultsOfTheVersionThatItNames` in internal/cli/read fails without either.
