// Command gen writes the assembly of package comb, for one instruction set. Run "go generate" in that package
// after a change here.
//
// It is a module of its own, so that its dependencies stay out of Cairn's programs.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"

	. "github.com/mmcloughlin/avo/build" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/ir"
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// rowSize is the distance between the vectors of all data but elements. They have room for eight lanes,
// of which an instruction set may use only the first.
const rowSize = 64

// instructionSet is all that differs between the processors. The formulas and the kernels are written once.
type instructionSet struct {
	name  string
	lanes int
	// widths has the number of bits between each limb and the next.
	widths []int
	// fewRegisters says that the registers cannot hold two elements.
	fewRegisters bool
	vector       func() reg.VecVirtual
	// The first operand of an instruction whose name ends in Word is what word returns, which has wordCopies copies.
	move, or, andWord, addWord, mulWord, loadWord instruction
	wordCopies                                    int
	arithmetic
	laneOperations
}

type instruction = func(...Op)

var instructionSets = map[string]*instructionSet{"ifma": &ifmaSet, "avx2": &avx2Set}

// target is the instruction set that is being written.
var target *instructionSet

func vectorSize() int { return 8 * target.lanes }

func main() {
	name := flag.String("for", "", "the instruction set: ifma or avx2")
	flag.Parse()
	if target = instructionSets[*name]; target == nil {
		log.Fatalf("there is no instruction set %q", *name)
	}
	fieldKernels()
	pointKernels()
	tableKernels()
	laneKernels()
	if target == &ifmaSet {
		hashKernel()
	}
	Generate()
}

// kernel emits a function. Its declaration, with the real types of its pointers, is in kernels_amd64.go.
func kernel(name, parameters string, body func()) {
	TEXT(name+target.name, 0, "func("+parameters+")")
	stack = Mem{}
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

// stack is the first unused place in the kernel's frame, which is aligned for vectors.
var stack Mem

// toStack stores a vector in a new place.
func toStack(v Op) Mem {
	if stack.Base == nil {
		stack.Base = GP64()
		LEAQ(AllocLocal(vectorSize()).Offset(vectorSize()-1), stack.Base)
		ANDQ(I8(-vectorSize()), stack.Base)
	}
	AllocLocal(vectorSize())
	at := stack
	stack = stack.Offset(vectorSize())
	target.move(loaded(v), at)
	return at
}

// parked moves a vector to the stack if registers are few.
func parked(v Op) Op {
	if target.fewRegisters && !IsMem(v) {
		return toStack(v)
	}
	return v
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

// word returns a constant for an instruction that gives it to all lanes.
func word(w uint64) Mem {
	return constant(fmt.Sprintf("word%x", w), slices.Repeat([]uint64{w}, target.wordCopies)...)
}

// result emits an instruction whose last operand is a new register, and returns that.
func result(emit instruction, operands ...Op) reg.VecVirtual {
	r := target.vector()
	emit(append(operands, r)...)
	return r
}

func fetch(from Op) reg.VecVirtual { return result(target.move, from) }

// loaded returns v in a register.
func loaded(v Op) Op {
	if IsMem(v) {
		return fetch(v)
	}
	return v
}

// described emits an instruction whose destination Avo would take for an input, and so for live since the function began.
func described(opcode string, operands, inputs []Op, r reg.VecVirtual) reg.VecVirtual {
	Instruction(&ir.Instruction{Opcode: opcode, Operands: append(operands, r), Inputs: inputs, Outputs: []Op{r}})
	return r
}
