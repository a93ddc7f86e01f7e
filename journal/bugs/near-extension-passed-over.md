# near-extension-passed-over

**Found by** the tester of the siblings of fixed bugs (a model), by varying [near-names-passed-over](near-names-passed-over.md).

**How it showed.** With the policies in `policies.cvs`, `policies.tab` or `policies.csv.new`, `init` founded a cluster with no policy. It only listed the regions as uncovered.

**Cause.** The check still lists the endings that it knows, and looks for the columns only in files that have one of those.

**Fix.** The columns are looked for in every file but hidden ones, editors' own, backups (`.bak`) and prose (`.md`). The list of endings now serves only files that cannot be read, such as `policies.xlsx`.

**Test.** `TestPoliciesUnderAnyEndingAreKnownByTheirHeader` in internal/state/netfile.

**Cost.** `policies.csv.orig` must be moved out of a folder that is meant to have no policies.

**Tried and weighed.** Refusing every file with the word in its name would refuse `services.yaml` and `flows.pcap`. So `policies.json` and `policies.csv.gz` still pass, and `init` lists the regions as uncovered.

**Tried again** by the tester of the last fixes (a model). Of ten stray files, `init` passed over a picture, random bytes, an empty file and copies of a table that is there; it refused five that the fourth release took, such as `policies.csv.example` and a script that holds the header, so the changelog now names that.

**Narrowed since:** see [policy-file-passed-over](policy-file-passed-over.md).
