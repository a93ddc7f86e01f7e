// Command gen writes the assembly of package ifma. Run "go generate" in that package after a change here.
//
// It is a module of its own, so that its dependencies stay out of Cairn's programs.
package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/ir"
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

const (
	lanes      = 8
	vectorSize = 8 * lanes
)

func main() {
	fieldKernels()
	pointKernels()
	tableKernels()
	laneKernels()
	hashKernel()
	Generate()
}

// kernel emits a function. Its declaration, with the real types of its pointers, is in kernels_amd64.go.
func kernel(name, parameters string, body func()) {
	TEXT(name, 0, "func("+parameters+")")
	body()
	VZEROUPPER()
	RET()
}

func argument(name string) reg.Register { return Load(Param(name), GP64()) }

func pointee(name string) Mem { return Mem{Base: argument(name)} }

// repeat runs body as often as the argument n says, which must be at least once.
func repeat(body func()) {
	n := argument("n")
	Label("again")
	body()
	DECQ(n)
	JNZ(LabelRef("again"))
}

var constants = map[string]Mem{}

// constant returns read-only words. Equal names share them.
func constant(name string, words ...uint64) Mem {
	if _, ok := constants[name]; !ok {
		constants[name] = GLOBL(name, RODATA|NOPTR)
		for i, w := range words {
			DATA(8*i, U64(w))
		}
	}
	return constants[name]
}

// word returns a constant for an instruction that broadcasts it to the lanes.
func word(w uint64) Mem { return constant(fmt.Sprintf("word%x", w), w) }

// result emits an instruction whose last operand is a new register, and returns that.
func result(instruction func(...Op), operands ...Op) reg.VecVirtual {
	r := ZMM()
	instruction(append(operands, r)...)
	return r
}

func fetch(from Op) reg.VecVirtual {
	r := ZMM()
	VMOVDQU64(from, r)
	return r
}

// Avo takes the destinations of the next two instructions for inputs, and so for live since the
// function began. They are described to it by hand.

func zeros() reg.VecVirtual {
	r := ZMM()
	Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: []Op{r, r, r}, Outputs: []Op{r}})
	return r
}

// blend returns named in the lanes that k names, and others in the rest.
func blend(k, named, others Op) reg.VecVirtual {
	r := ZMM()
	Instruction(&ir.Instruction{Opcode: "VPBLENDMQ", Operands: []Op{named, others, k, r}, Inputs: []Op{named, others, k}, Outputs: []Op{r}})
	return r
}

// laneMask loads the argument "lanes", whose bit i stands for lane i.
func laneMask() reg.OpmaskVirtual {
	k := K()
	KMOVB(Load(Param("lanes"), GP32()), k)
	return k
}
