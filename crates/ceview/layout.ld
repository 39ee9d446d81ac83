/*
 * Moves the crates that a plain agent never runs into a segment of their own.
 *
 * Around each page that a process touches, the kernel maps up to 2 MB more of the same segment.
 * Without this file, that keeps unused code resident in every agent (journal/agent-memory.md).
 * A crate that is listed wrongly, or not at all, costs memory and nothing else.
 */
SECTIONS {
  .text.non_agent : {
    */libceview_api*.rlib:*(.text.*)
    */libceview_checker*.rlib:*(.text.*)
    */libceview_controller*.rlib:*(.text.*)
    */libceview_lab*.rlib:*(.text.*)
    */libceview_rollout*.rlib:*(.text.*)
    */libaxum*.rlib:*(.text.*)
    */libclap_complete*.rlib:*(.text.*)
    */libconsole*.rlib:*(.text.*)
    */libhttp-*.rlib:*(.text.*)
    */libhyper*.rlib:*(.text.*)
    */libindicatif*.rlib:*(.text.*)
    */libjson*.rlib:*(.text.*)
    */libopenraft*.rlib:*(.text.*)
    */libprometheus_client*.rlib:*(.text.*)
    */librcgen*.rlib:*(.text.*)
    */libregex*.rlib:*(.text.*)
    */libroaring*.rlib:*(.text.*)
    */libsimilar*.rlib:*(.text.*)
    */libtoml*.rlib:*(.text.*)
    */libutoipa*.rlib:*(.text.*)
    */deps/ceview-*.o(.text.*ceview_api[0-9]* .text.*ceview_lab[0-9]* .text.*hyper* .text.*serde*)

    /* An agent runs these only with --dns or --tun. */
    */libdata_encoding*.rlib:*(.text.*)
    */libhickory*.rlib:*(.text.*)
    */libicu*.rlib:*(.text.*)
    */libidna*.rlib:*(.text.*)
    */libnetconfig*.rlib:*(.text.*)
    */libnetlink*.rlib:*(.text.*)
    */libroute_manager*.rlib:*(.text.*)
    */libtun_rs*.rlib:*(.text.*)
  }

  .rodata.non_agent : {
    */libceview_controller*.rlib:*(.rodata.*)
    */libceview_lab*.rlib:*(.rodata.*)
    */libhickory*.rlib:*(.rodata.*)
    */libnetlink*.rlib:*(.rodata.*)
    */libopenraft*.rlib:*(.rodata.*)
  }
} INSERT BEFORE .eh_frame_hdr;
