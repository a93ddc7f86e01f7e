package main

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/reference"
)

func TestReferenceOfCommands(t *testing.T) {
	reference.Check(t, "commands.md", "cairn", reference.Commands(rootCommand()))
}
