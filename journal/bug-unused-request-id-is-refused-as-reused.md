# A request ID that was never used is refused as reused

**Found by** an independent model-run test of the clients and connectors. A revocation with the ID `ORDER000000000000000000000012345.20270109`, or with a certificate client's generated ID followed by `.rollback`, gets `REQUEST_ID_REUSED`. 3c33107 and 31139cc accept both.

**Cause.** A gateway recognizes an ID that was generated with an admin token by its form alone, and refuses it for other records.

**Open.** The form is documented as reserved. A stricter form would spare some IDs, but not all: `rollback` is a possible end of an admin token's ID, so a client of 31139cc can generate exactly such an ID.
Accepting it would let that client's ID be executed for two requests while the first is in transit.

**Test.** `TestChosenIDWithASuffixIsNotClassifiedAsGenerated` is expected to fail.

**Cost.** The write is refused without effect, and needs another ID.
