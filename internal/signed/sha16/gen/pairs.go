package main

import "fmt"

// The SHA extensions take two rounds of one message in an instruction, and each such instruction waits for
// the one before. So two messages that take turns are hashed in about the time of one.

// A stream is the registers of one message. X0 is an implicit operand, X13 is scratch and X14 swaps bytes.
type stream struct {
	name, in, count, sum string
	// first numbers the register of the variables A, B, E and F. Then come C, D, G and H, and the schedule.
	first int
	// saved is where in the frame the state before this block is.
	saved int
}

func (s stream) state(i int) string    { return fmt.Sprint("X", s.first+i) }
func (s stream) schedule(i int) string { return fmt.Sprint("X", s.first+2+i&3) }

func (p *program) pairs() {
	streams := []stream{{"a", "SI", "R8", "R10", 1, 0}, {"b", "DI", "R9", "R11", 7, 32}}
	each := func(f func(s stream)) {
		for _, s := range streams {
			f(s)
		}
	}
	p.line("\nTEXT ·pair(SB), NOSPLIT, $64-48")
	p.op("VMOVDQU bigEndian<>(SB), X14")
	for i, s := range streams {
		p.op("MOVQ %sSum+%d(FP), %s", s.name, 8*i, s.sum)
		p.op("MOVQ %s+%d(FP), %s", s.name, 16+8*i, s.in)
		p.op("MOVQ %sCount+%d(FP), %s", s.name, 32+8*i, s.count)
		p.op("VMOVDQU initialPairs<>(SB), %s", s.state(0))
		p.op("VMOVDQU initialPairs<>+16(SB), %s", s.state(1))
	}
	p.line("\nblock:")
	each(func(s stream) {
		for i := range 2 {
			p.op("VMOVDQU %s, %d(SP)", s.state(i), s.saved+16*i)
		}
	})
	for i := range 16 {
		each(func(s stream) { p.fourRounds(s, i) })
	}
	each(p.endBlock)
	for _, s := range streams {
		p.op("TESTQ %s, %[1]s", s.count)
		p.op("JGT block")
	}
	p.op("RET")

	p.line("\nTEXT ·hasSHA(SB), NOSPLIT, $0-1")
	p.op("MOVL $7, AX")
	p.op("XORL CX, CX")
	p.op("CPUID")
	p.op("BTL $29, BX")
	p.op("SETCS ret+0(FP)")
	p.op("RET")
}

func (p *program) fourRounds(s stream, i int) {
	words := s.schedule(i)
	if i < 4 {
		p.op("VMOVDQU %d(%s), %s", 16*i, s.in, words)
		p.op("VPSHUFB X14, %s, %[1]s", words)
	} else {
		p.op("SHA256MSG1 %s, %s", s.schedule(i-3), words)
		p.op("VPALIGNR $4, %s, %s, X13", s.schedule(i-2), s.schedule(i-1))
		p.op("VPADDD X13, %s, %[1]s", words)
		p.op("SHA256MSG2 %s, %s", s.schedule(i-1), words)
	}
	p.op("VPADDD rounds<>+%d(SB), %s, X0", 16*i, words)
	p.op("SHA256RNDS2 X0, %s, %s", s.state(0), s.state(1))
	p.op("VPSHUFD $0x0e, X0, X0")
	p.op("SHA256RNDS2 X0, %s, %s", s.state(1), s.state(0))
}

// endBlock stores the hash after a message's last block. The shorter message goes on through the rest of its lane, to no effect.
func (p *program) endBlock(s stream) {
	for i := range 2 {
		p.op("VPADDD %d(SP), %s, %[2]s", s.saved+16*i, s.state(i))
	}
	p.op("ADDQ $64, %s", s.in)
	p.op("DECQ %s", s.count)
	p.op("JNE %sGoesOn", s.name)
	for i, half := range []string{"VPUNPCKHQDQ", "VPUNPCKLQDQ"} {
		p.op("%s %s, %s, X13", half, s.state(0), s.state(1))
		p.op("VPSHUFB reversed<>(SB), X13, X13")
		p.op("VMOVDQU X13, %d(%s)", 16*i, s.sum)
	}
	p.line("\n%sGoesOn:", s.name)
}
