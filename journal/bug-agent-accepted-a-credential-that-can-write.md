# An agent accepted a credential that can write

**Found by** a model's review of the code. The rule was only in the gateway, and one of the first release ignores the metadata that asks for it.

**Fix.** At its start the agent reads its certificate's scopes, or checks its own token. A token cannot be judged while no gateway answers, nor is a reloaded credential; current gateways refuse both, and the agent forwards only checks in any case.

**Test.** `TestAgentRefusesACredentialThatCanWrite`, against a mock gateway that ignores the metadata.

**Cost.** One check at the start.
