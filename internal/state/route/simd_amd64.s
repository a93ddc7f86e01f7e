#include "go_asm.h"
#include "textflag.h"

// func widenGaps(gaps [][2]int32, rows []int32, switches []uint32, ends *[2]row)
TEXT ·widenGaps(SB), NOSPLIT, $0-80
	CMPB ·hasAVX2(SB), $0
	JEQ  plain
	MOVQ gaps_base+0(FP), DX
	MOVQ rows_base+24(FP), R8
	MOVQ switches_base+48(FP), BX
	MOVQ switches_len+56(FP), CX
	MOVQ ends+72(FP), DI
	JMP  more

next:
	MOVL  (BX), SI
	IMULQ $(const_width*4), SI
	ADDQ  R8, SI
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	XORL  AX, AX

eight:
	VMOVDQU (SI)(AX*4), Y2
	VPSUBD  (DI)(AX*4), Y2, Y3
	VPSUBD  (const_width*4)(DI)(AX*4), Y2, Y4
	VPABSD  Y3, Y3
	VPABSD  Y4, Y4
	VPMAXSD Y3, Y0, Y0
	VPMAXSD Y4, Y1, Y1
	ADDL    $8, AX
	CMPL    AX, $const_width
	JNE     eight

	// Fold both at once: the even words hold the first gap, and the odd words the second.
	VPUNPCKLDQ   Y1, Y0, Y2
	VPUNPCKHDQ   Y1, Y0, Y3
	VPMAXSD      Y3, Y2, Y0
	VEXTRACTI128 $1, Y0, X1
	VPMAXSD      X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPMAXSD      X1, X0, X0
	VMOVQ        (DX), X1
	VPMAXSD      X1, X0, X0
	VMOVQ        X0, (DX)
	ADDQ         $4, BX
	ADDQ         $8, DX

more:
	DECQ CX
	JGE  next
	VZEROUPPER
	RET

plain:
	JMP ·widenGapsPlainly(SB)

// func prefetchArcs(arcs []arc)
TEXT ·prefetchArcs(SB), NOSPLIT, $0-24
	MOVQ       arcs_base+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	PREFETCHT0 128(AX)
	PREFETCHT0 192(AX)
	RET

// func prefetchHubs(list []hub)
TEXT ·prefetchHubs(SB), NOSPLIT, $0-24
	MOVQ list_base+0(FP), AX
	MOVQ list_len+8(FP), CX
line:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	SUBQ $8, CX
	JG line
	RET
