package main

import (
	"cmp"
	"slices"
	"sort"
)

type rung[K, V any] struct {
	key   K
	value V
}

type ladder[K, V cmp.Ordered] []rung[K, V]

func (l *ladder[K, V]) add(key K, value V) { *l = append(*l, rung[K, V]{key, value}) }

func (l ladder[K, V]) sorted() ladder[K, V] {
	slices.SortFunc(l, func(a, b rung[K, V]) int { return cmp.Compare(a.key, b.key) })
	for i := 1; i < len(l); i++ {
		l[i].value = max(l[i].value, l[i-1].value)
	}
	return l
}

func (l ladder[K, V]) by(key K) (value V) {
	if i := sort.Search(len(l), func(i int) bool { return l[i].key > key }); i > 0 {
		value = l[i-1].value
	}
	return value
}

func (l ladder[K, V]) reached(value V) K {
	return l[sort.Search(len(l), func(i int) bool { return l[i].value >= value })].key
}
