# table-over-grpc-limit

The project's own notes admitted it, and a model wrote this page.

**How it shows.** The table of next hops of 18,000 switches with long names has 5.5 MB, and gRPC's clients refuse over 4 MiB by default.

**Cause.** It is one message. It was [left so](page-over-grpc-limit.md), since a caller that knew nothing of pages would take a part for the whole.

**Fix** (another model). A caller that sets `paged` gets about 2 MiB at a time. A later page must name its version, so no table is torn. The server works the whole table out for each page.

**Test.** `TestATableOfNextHopsFitsAMessageOfGRPC` in internal/query/api.
