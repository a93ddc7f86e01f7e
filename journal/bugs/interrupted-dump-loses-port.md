# interrupted-dump-loses-port

**Found by** the security review (a model), by reading.

**How it showed.** A list of a router's interfaces lacked one that was added while it was read. An event would make up for that one. A kernel that resumes a dump by position can also skip an unchanged interface when another is deleted, and its port would stay down. That case was not reproduced.

**Cause.** The agent ignored `NLM_F_DUMP_INTR`, and so does its netlink library. Routes and rules are read again after any doubt, but ports are not.

**Fix.** An interrupted dump of interfaces is repeated, up to five in all, and the results are joined. Events remove those that have gone. A flag on the dump's closing message alone is not seen.

**Test.** `TestAnInterruptedDumpOfInterfacesIsRepeated` in agent/linux fails with one dump.

**Cost.** None measured.
