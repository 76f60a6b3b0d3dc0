# New fields in JSON responses had no upgrade step

**Found by** an independent model-run test of the clients and connectors. `protojson.Unmarshal` with the stubs of 3c33107 rejects the result of a committed write: `unknown field "withdrawn_account"`.

**Cause.** Responses include fields with default values, among them two of `WriteResult` that only stores set. Nothing told callers to ignore unknown fields.

**Fix.** The API reference and the upgrade steps say so. The responses are unchanged: hiding those two fields would not suffice, because other messages have gained fields too.

**Test.** None was added. The finder's decoder succeeds with `DiscardUnknown`.

**Cost.** A strict JSON client must be changed before the upgrade.
