# removed-policy-stops-service

**Found by** the model testers who drew up the list of bugs.

**How it showed.** With the last switch's agent dead, removing a policy stopped a working path.

**Cause.** Under no policy, a first rule that gave the stage `Awaiting` ended the path, which then counted as broken.

**Fix.** Such a path works, and is laid again at its review.

**Test.** `TestAPathOutlastsItsPolicyUntilAnotherIsReady` in internal/controller/forwarding, and the case of this name.
