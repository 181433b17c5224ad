#include "textflag.h"

// Byte N is the number of set bits in N.
DATA nibbleCounts<>+0(SB)/8, $0x0302020102010100
DATA nibbleCounts<>+8(SB)/8, $0x0403030203020201
GLOBL nibbleCounts<>(SB), RODATA|NOPTR, $16

DATA nibbleMask<>+0(SB)/8, $0x0f0f0f0f0f0f0f0f
GLOBL nibbleMask<>(SB), RODATA|NOPTR, $8

// COUNT_BYTES replaces each byte of vector by the number of its set bits.
#define COUNT_BYTES(vector, high) \
	VPSRLW  $4, vector, high;     \
	VPAND   Y1, vector, vector;   \
	VPAND   Y1, high, high;       \
	VPSHUFB vector, Y0, vector;   \
	VPSHUFB high, Y0, high;       \
	VPADDB  high, vector, vector

// func countBlocksAVX2(data *byte, blockCount int) int
TEXT ·countBlocksAVX2(SB), NOSPLIT, $0-24
	MOVQ           data+0(FP), SI
	MOVQ           blockCount+8(FP), CX
	VBROADCASTI128 nibbleCounts<>(SB), Y0
	VPBROADCASTQ   nibbleMask<>(SB), Y1
	VPXOR          Y2, Y2, Y2             // zero
	VPXOR          Y3, Y3, Y3             // four sums of 64 bits

next:
	VMOVDQU (SI), Y4
	VMOVDQU 32(SI), Y6
	COUNT_BYTES(Y4, Y5)
	COUNT_BYTES(Y6, Y7)
	VPADDB  Y6, Y4, Y4
	VPSADBW Y2, Y4, Y4
	VPADDQ  Y4, Y3, Y3
	ADDQ    $64, SI
	DECQ    CX
	JNZ     next

	VEXTRACTI128 $1, Y3, X4
	VPADDQ       X4, X3, X3
	VPSRLDQ      $8, X3, X4
	VPADDQ       X4, X3, X3
	VMOVQ        X3, AX
	VZEROUPPER
	MOVQ         AX, ret+16(FP)
	RET
