# A request ID that was never used was refused as reused

**Found by** an independent model-run test of the clients and connectors. A revocation with the ID `ORDER000000000000000000000012345.20270109`, or with a certificate client's generated ID followed by `.rollback`, got `REQUEST_ID_REUSED`. 3c33107 and 31139cc accept both.

**Cause.** A gateway recognized an ID that was generated with an admin token by its form alone, and refused it for other records.

**Options.** Reserving the form in the documents would break programs that work today. A stricter form would spare some IDs, but not all: `rollback` is a possible end of an admin token's ID,
so a client of 31139cc can generate exactly such an ID.

**Fix.** Only an ID with the client's [marker](bug-request-id-reused-across-shards.md#ids-without-a-tag) is refused for other records.

**Test.** `TestGeneratedIDIsBoundToItsRecords` fails without the fix.

**Cost.** A program that reuses an ID of the client of 31139cc while its request is in transit gets both executed, as in that release.
`TestRequestIDOfAnEarlierClientIsNotReusedWhileItsRequestIsInTransit` is expected to fail.
