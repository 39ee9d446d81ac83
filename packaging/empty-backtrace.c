/* libgcc's _Unwind_Backtrace aborts in a binary without unwind tables. With RUST_BACKTRACE=1, each
 * anyhow::Error calls it. `build-agent` links this function instead, which reports no frame. */
#include <unwind.h>

_Unwind_Reason_Code __wrap__Unwind_Backtrace(_Unwind_Trace_Fn visit_frame, void *context) {
  return _URC_END_OF_STACK;
}
