# table-over-grpc-limit

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** The table of next hops of 18,000 switches with long names has 5.5 MB, and gRPC's clients refuse over 4 MiB by default.

**Cause.** It is one message. It was [left so](page-over-grpc-limit.md), since a caller that knew nothing of pages would take a part for the whole.

**A fix to try.** Give pages to a caller that asks for them.

**Test.** `TestATableOfNextHopsFitsAMessageOfGRPC` in internal/query/api.
