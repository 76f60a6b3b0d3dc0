# A change of its account's scopes gave an admin token a new history quota

**Found by** an independent model-run test of the clients.

**Symptom.** One token changed the ordinary scopes of its own account after every 3 MiB, and was never refused. It filled the vault, and another prefix's write was not archived.

**Cause.** Its [group](bug-series-of-principals-filled-the-vault.md) was a hash of all its effective scopes.

**Fix.** The hash covers only reserved scopes. A token can also remove those from its own account, so each store keeps charging a token to its first group for as long as that has an excess.
A hash of the account alone was rejected: one flood would stop the account's tokens for other prefixes. Charging both the token and the group would count the refused excess twice.

**Test.** `TestChangeOfAnAccountsScopesGivesItsTokensNoNewAllowance` fails without either part.

**Cost.** One lock for each write of an admin token, and a map entry for each recent token. A restart forgets the map, so a token that has lost a reserved scope then starts anew.
