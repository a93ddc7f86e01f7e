# survivor-crashes-draft

**Found by** a tester (a model), on real controllers with one mock.

**How it showed.** One survivor's view had a record cut short, under a header that nobody had signed. `recover draft` crashed, and did not name it.

**Cause.** The tree was checked only against the sender's own root, and `view.FromTree` expects a certified one.

**Fix.** The desk checks the head's certificate, and each one among the records, before it decodes a view or replays a block. A founding view has none, and may hold only a plan. A survivor that fails is named and passed over.

**What is left.** Files that are given to `draft`, such as those of `recover seal`, are not checked in this way. The operator can leave one out.

**Test.** `TestASurvivorsViewIsDecodedOnlyIfItIsSigned`, and the case of this name.
