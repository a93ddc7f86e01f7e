# A decision parks a service whose path works

**Open. Found by** CI's hunt with fresh seeds of the placement's property test, at 60bc85c9.

**How it showed.** At version 358, a decision of version 357 replaced the ingress rule of a service that delivered by one that leads nowhere. It was one of the 64 seeds, and repeats:

```sh
go test ./internal/controller/paths -run TestPlacementIsTheSame -paths.seeds 1 -paths.seed 1348565363
```

**Cause.** Not traced. It may be one more [late step](../late-steps.md).

**Test.** Only that seed, which the gate does not play yet.
