# join-ignores-data

**Found by** the tester of the operator's tools (a model).

**How it showed.** With `data` set to another disk, `join` made the first folder at the default place and spent its ticket. All seven started
without their memory, and waited for each other for good.

**Cause.** `join` never read `cairn.toml`. It could not have: loading a configuration also read the trust file, which `join` is there to write.

**Fix.** `config.LoadNewController` stops short of the trust file, and `join` takes the key, `data`, `plan` and `trust` from it.

**Test.** `TestJoinWritesWhereTheConfigurationSays`. The fix costs nothing.
