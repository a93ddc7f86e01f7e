# large-drain-wait-never-ends

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** operators.

**How it showed.** `drain --duct --wait` for 383 links failed at any timeout with "it is not known whether the traffic has left", though it had.

**Cause.** It asked about each link in turn, at one version, which the controllers let go after a few seconds.

**Fix.** It holds the version, and asks about eight links at a time.

**Test.** `TestAWaitForADuctHoldsItsVersion` in internal/cli/operate, and the case.

**Cost.** The wait for a duct takes one of the holds of the reader's key.
