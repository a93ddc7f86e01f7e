# mtu-not-raised-in-silence

**Found by** a reviewer of the code (a model), by reading.

**How it showed.** It was never seen on a bridge. A link kept an MTU too small for a full packet with a label, with no error, if the database refused the change or the
port's name had over 15 bytes.

**Cause.** The refusal was logged at the debug level. And the database's whole names were compared with OpenFlow's cut ones.

**Fix.** Interfaces are matched by their first 15 bytes and their port number, and every failure is logged as an error, once until it changes.

**Test.** `TestAnMTUThatCannotBeRaisedIsAnErrorWhateverTheName` in agent/ovs, with a mock database. It fails when whole names are compared.

**Cost.** None.
