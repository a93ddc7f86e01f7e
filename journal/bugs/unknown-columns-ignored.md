# unknown-columns-ignored

**Found by** a reviewer (a model).

**How it showed.** A column `vlan` in `services.csv` was ignored, so the service took more traffic than was meant.

**Cause.** Extra columns were passed over in every table.

**Fix.** `init` and `plan draft` name each column that holds something and is not read. In the services and the policies it is an objection, unless its heading is one for notes. A list of the harmful headings would never be complete, so the list is of the harmless.

**Test.** `TestColumnsThatAreNotReadAreNamed` in internal/cli/operate.
