# sole-holder-throttled

**Found by** the model that fixed [honest-holder-banned](honest-holder-banned.md).

**How it showed.** By arithmetic. Among 16 controllers, five liars can give their full lanes to one honest peer. It must pass on 22,480 messages a second, and a connection takes 20,000.

**Cause.** A connection's allowance does not grow with f.

**Fix.** From 13 controllers on, a lane's top rate shrinks as f grows, so that the lying lanes together have what three had: 12,288 batches or 48 MiB a second. Smaller clusters are unchanged.

**Not chosen.** Scaling the allowance with f would let each of the f liars send that much, so their load together would grow with the square of f. A higher charge for each batch would have left the bytes, which overflow from 19 controllers on.

**Cost.** Among 31, a lane has 1.2 times the promised rate, where it had four. Verified load is paid back, and each lane has a smaller part of it, but no large cluster was timed.
A plan that promises over 5,000 a second raises the lanes' rates and not the allowance, as before.

**Test.** `TestAllLyingLanesTogetherFitOneConnection` in internal/replica/lanes, and `TestAnHonestHolderCanPassOnAllLyingLanes` in internal/controller/mesh. Both are arithmetic, as was the one that they replace, which had a lane's rate as a constant. The lead (a model) read that change.
