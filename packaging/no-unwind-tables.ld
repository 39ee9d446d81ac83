/* The agent-only binary aborts on a panic and has no symbols, so nothing reads its unwind tables. */
SECTIONS { /DISCARD/ : { *(.eh_frame) *(.gcc_except_table*) } } INSERT AFTER .text;
