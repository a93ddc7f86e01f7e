/* The size of the cluster, and the loops, that every model uses. */

#ifndef N
#define N 4
#endif
#ifndef LIARS
#define LIARS ((N - 1) / 3)
#endif

#define F ((N - 1) / 3)
#ifdef WEAK_QUORUM
#define QUORUM ((N + F + 2) / 2 - 1)
#else
#define QUORUM ((N + F + 2) / 2)
#endif
#define HONEST (N - LIARS)
#define NEEDED (QUORUM - LIARS)

#define HAS(set, x) (((set) >> (x)) & 1)
#define EACH(x, from, to) x = from; do :: x > (to) -> break :: else ->
#define END(x) ; x++ od; skip
#define PICK(x, from, to) x = from; do :: x < (to) -> x++ :: break od
