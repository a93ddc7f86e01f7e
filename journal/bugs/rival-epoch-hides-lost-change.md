# rival-epoch-hides-lost-change

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** loss that nothing reports, after a recovery with `--accept-loss`.

**How it showed.** Six controllers that an order had replaced came back behind a cut. Their desk removed c7, which they could not reach, and then a stolen key. The six were stopped, the line was mended, and the desk was given the cluster's trust file, since it knew no controller that ran.
Its `status` and `plan show` named nothing, `CairnVersionsLost` did not fire, and the key worked. With c7 left in, the change is named and the alert fires. docs/operating/recovery.md promises both once such a desk reaches the cluster.

**Cause.** The receipts are of the six's own epoch 2. `Lineage.Misses` asks for an order of a later epoch than the certificate's, and the order's is 2 as well. So `Folder.Lost` stops at the newest receipt, and the witness has a certificate that no known roster signed.
Each receipt holds the rival lineage, which `Lineage.Outlived` could judge, but only its certificate is used.

**Fix** (the model that wrote the first). A receipt whose lineage has parted from the cluster's, unknown to its last order, is lost too. The desk shows the cluster the certificate of the parting, which a known roster signed. If that is no later than the order's draft, the desk is told but no alert fires.

**Tests.** `TestADeskKnowsTheLossOfAnEpochThatTheOrderNeverHeardOf`, and `lab/cases/saved/rival-epoch-hides-lost-change`.
