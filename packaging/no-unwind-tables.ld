/* The agent-only binary aborts on a panic and has no symbols, so it needs no unwind tables.
   empty-backtrace.c replaces their only reader. */
SECTIONS { /DISCARD/ : { *(.eh_frame) *(.gcc_except_table*) } } INSERT AFTER .text;
