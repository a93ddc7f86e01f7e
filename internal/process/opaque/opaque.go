// Package opaque lets a public type carry an internal value that only this module can take out.
package opaque

// Box is embedded in a public type, under an unexported alias.
type Box[T any] struct{ value T }

// Wrap puts a value in a box.
func Wrap[T any](value T) Box[T] { return Box[T]{value} }

func (b Box[T]) open() T { return b.value }

// Open returns the value in a box, or in a type that embeds one.
func Open[T any](box interface{ open() T }) T { return box.open() }
