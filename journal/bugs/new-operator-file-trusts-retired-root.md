# A new operator file trusted a retired authority

**Found by** a model tester. After `retire-ca`, `token create --write-config` from an unrefreshed file wrote the retired root.

**Cause.** The command copied the caller's trust anchors.

**Fix.** It reads the current anchors and membership before it creates the token. It keeps the caller's addresses.

**Cost.** Two more API reads.

**Test.** `a_new_operator_file_has_no_retired_authority`.
