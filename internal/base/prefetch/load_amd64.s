#include "textflag.h"

// func Load(ranges ...Range)
TEXT ·Load(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), CX

nextRange:
	DECQ CX
	JS   done
	MOVQ (SI), AX
	ADDQ $8, SI

	// The low six bits count the remaining lines, so adding 63 also advances the address by one line.
nextLine:
	TESTB      $63, AX
	JZ         nextRange
	PREFETCHT0 (AX)
	ADDQ       $63, AX
	JMP        nextLine

done:
	RET
