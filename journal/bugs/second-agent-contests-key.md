# second-agent-contests-key

**Found by** a tester (a model), on real bridges.

**How it showed.** The example in `cairn-agent --help` was run for 3 s on a machine whose service was running. The switch was marked contested, and its link was unusable until it had a new key.

**Cause.** Nothing kept two agents from one key file. Before the mark that cost a few boots.

**Fix.** `cairn-agent` locks its key's file, and refuses to start if another holds it for 2 s. The wait lets a restart follow an agent that is still stopping.
A lock on the public key's name, such as an abstract socket, would also catch copies of the file, but any local user could take it first.

**Test.** `TestSecondAgentWithOneKeyFileDoesNotStart` in cmd/cairn-agent.

**What is left.** A copy of the file, and programs that embed the agent, are not covered.
