// Defines BYTES as the content of the file at PATH, and BYTE_COUNT as its 32-bit size.
  .section .rodata
  .globl BYTES, BYTE_COUNT
  .balign 8
BYTE_COUNT:
  .long 1f - BYTES
  .balign 8
BYTES:
  .incbin PATH
1:
  .section .note.GNU-stack, "", %progbits
