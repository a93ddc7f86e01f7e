# rfc8345-hides-unvouched

**Found by** a tester (a model), as a lead from reading the code. A test then showed it.

**How it showed.** `export rfc8345` wrote an unvouched link like any other, so a program that routes on the export would prefer a link that may be
cut.

**Cause.** The CSV and GraphML exports gained the mark, and this one was passed over as its model has no states.

**Fix.** Both directions of such a link have `cairn-policy:unvouched`, which `deploy/cairn-policy.yang` defines. Leaving the link out would have
removed routes that Cairn gives.

**Test.** `TestRFC8345MarksAnUnvouchedLinkInBothDirections`.

**Cost, and what was tried.** A strict validator needs the new module while a link is unvouched. The module was not run through one.
