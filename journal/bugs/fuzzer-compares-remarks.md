# A fuzz test took remarks about files for a part of the network

**Found by** CI's fuzzer, which thereby refused a whole batch of fixes.

**How it showed.** `FuzzRead` reads a folder, writes it and reads it back. The fuzzer turned the headings `lat,lon` into `la,cot`. The first reading then listed two unread columns, and the second none.

**Cause.** The test, not the reader. `Network` had gained `Unread`, `AboveFloor` and `Exempt`, which say how the files were written, so that the desk can question a slip. `Write` rightly leaves them out, but the test compared whole structs. Its seeds had no such file, and local runs of the fuzzer had never made one: a fixed `fuzzseed` does not make runs alike, as coverage decides which inputs are kept.

**Fix.** The test first cleared those three fields. Within the hour a fourth was added, so it and `FuzzImport` now name the fields that they compare. Both have such inputs as seeds. A change to a parser's result now calls for a longer run of its fuzz targets than CI makes.

**Test.** `FuzzRead` in `internal/state/netfile`.
