# order-signed-twice-through-link

**Found by** the tester of the siblings of fixed bugs (a model), by varying [backup-replaces-link](backup-replaces-link.md).

**How it showed.** Two operators signed a recovery order. Each then named the same key file by a symbolic link, and signed a second order for that epoch with no `--force`.
Given a link, `plan sign`, `export --force`, `receipt` and a controller that rewrites its trust file each put a file in the link's place, and leave its target old.

**Cause.** The list of orders is sought beside the path as it was typed. The other files are renamed onto their path, and only `backup` follows links first.

**Fix.** `backup`'s way of following links is now internal/storage/replace, through which go exports, receipts, a network's tables and signed changes. The list of orders is beside the key's real file.
One beside the link, as the fourth release wrote it, is still read when the key is named by that link.

**Tests.** `TestAKeyHasOneListUnderAllItsNames` in internal/rescue/signlog, `TestAChangeIsSignedThroughALink` in internal/cli/operate, and `TestAFileIsReplacedBehindItsLinkOrNotAtAll` in internal/storage/replace.

**Cost.** A link's target must be in a folder that the user may write. A copy of a key, or a hard link, still has a list of its own.

**Left as it was.** A trust file still takes its link's place. The services may write only in their own folders, so following a link out of one would turn a change of members into a failure. The old target does no harm, as the program reads the new file.

**Tried again** by the tester of the last fixes (a model). `plan sign` with a linked change, a linked key and a key from a pipe kept the link and wrote each list in its documented place; trying other targets showed [export-replaces-pipe](export-replaces-pipe.md).

**A slip in the fix,** found by the engineer who tidied the code (a model), by reading it. With `--key ./key` the list beside the key and the one beside its name are one file, so each objection was printed twice.
Equal entries now count once (`TestAListThatHasTwoNamesGivesEachObjectionOnce`, seen to fail without that).

**Tried again** by a later tester (a model), on real programs. A rival order was refused with one objection, for a key named with `./` and with `../`.
