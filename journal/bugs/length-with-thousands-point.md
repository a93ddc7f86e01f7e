# A cable's length of 1.500 was read as 1.5

**Found by.** The tester of the operator's tools (a model).

**How it showed.** A NetBox file with semicolons had lengths of `1.500` and `900,5` m. The import made the first cable by far the cheaper, without a word.

**Cause.** Lengths were read as coordinates are, where a point is always a decimal mark. But a spreadsheet with a decimal comma sets off thousands by a point, and a length can pass 1,000.

**Fix.** In a file that is not separated by commas, a length with a point and exactly three more digits is refused, with or without a unit in its cell.

**Test.** Two inputs of `TestWhatCannotBeKeptIsRefusedWithItsLine`, in internal/cli/importer.

**Cost.** In such a file a true 1.5 must be written `1.5` or `1,5`.

**Weighed.** The other rows could show which mark the file uses, but a file need not have one that does.
