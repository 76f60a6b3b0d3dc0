# Tracing the tokens that a principal has issued

**Problem.** `token revoke --issued-by` read every principal's issuances at about 300,000 per second, twice if it found an admin token, and revoked nothing
before the end. A model-run review extrapolated 6.7 hours for 14 days at 6,000 issuances per second. It read everything because anyone can rotate a thief's
token or give it a child, and commit times do not order different shards.

| Option | Verdict |
|---|---|
| Revoke the principal's own tokens first, and then read everything | Not built. The confirmation could not name the count, and a rotated token would still stay valid for hours. |
| Filter the events by parent and replaced ID | Not built. The activity counts know neither, so the vault would still decode every entry. |
| Filter the events by account | Not built. Pages are in time order and the index in key order, so each page would scan a huge account again. |
| **One search for each kind of descent** | Chosen |

- The issuances of the principal and of its admin tokens come from the events, filtered by a set of principals. The summaries skip the other seconds.
- A rotation is found through the revocation of the old ID, which names its entry: one lookup for each token.
- Children are in their parent's account. Each account that received a token is scanned once, in key order, and one pass finds every generation.

Each search covers the whole interval, so no order between shards is assumed. The searches repeat until none finds a new token.

The figures are in [bug-slow-listings.md](bug-slow-listings.md). A principal that has issued nearly all tokens now costs two to three times as much, because of the
lookup for each. The time still grows with the other writes in the principal's own seconds, and with the tokens of the accounts that it wrote.

A vault of the previous release ignores the set of principals, which is only slow, and refuses the other two searches, so the command needs one upgraded copy.
