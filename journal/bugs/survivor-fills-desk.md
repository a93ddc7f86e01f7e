# survivor-fills-desk

**Found by** a tester (a model), on real controllers with one mock.

**How it showed.** One survivor sent a manifest of 64 MB of empty records, and the draft took over 1 GiB.

**Cause.** A manifest could have 4 GiB, and was decoded without being weighed.

**Fix.** That of a running survivor may take 256 MiB once decoded, and is weighed first.

**What is left.** A liar can still send a false view of up to 16 GiB, which the desk holds until its root fails.

**Test.** `TestASurvivorsManifestIsWeighedBeforeItIsDecoded`, and the case of this name.
