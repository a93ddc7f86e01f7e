# mpls-gso-not-loaded

**Found by** a model that compared Cairn with the kernel's source.

**How it showed.** It was not reproduced: the test machine has no kernel datapath. By that reading, large TCP segments are lost where they get their label.

**Cause.** The code that segments a labelled packet may be a module, which nothing loaded.

**Fix.** The package has systemd load `mpls_gso` at each boot.

**Test.** The stage `package` checks that the file is in the package. **Its effect on packets is untested.**
