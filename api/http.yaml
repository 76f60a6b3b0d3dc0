# Maps the methods of package tessaly.v1 to HTTP/JSON. `make generate` turns it into the handlers and
# openapi.swagger.json. An account name contains slashes, so it is always the last part of a path.
type: google.api.Service
config_version: 3

http:
  rules:
    - {selector: tessaly.v1.CheckService.Check, post: /v1/check, body: "*"}

    - {selector: tessaly.v1.RegistryService.CreateAccount, post: /v1/accounts, body: "*"}
    - {selector: tessaly.v1.RegistryService.ListAccounts, get: /v1/accounts}
    - {selector: tessaly.v1.RegistryService.GetAccount, get: "/v1/accounts/{name=**}"}
    - {selector: tessaly.v1.RegistryService.UpdateAccount, patch: "/v1/accounts/{name=**}", body: "*"}
    - {selector: tessaly.v1.RegistryService.DeleteAccount, delete: "/v1/accounts/{name=**}"}
    - {selector: tessaly.v1.RegistryService.RevokeAccount, post: "/v1/accounts/{name=**}:revoke", body: "*"}
    - {selector: tessaly.v1.RegistryService.RevokeAccountTokens, post: "/v1/accounts/{account=**}:revokeTokens", body: "*"}
    - {selector: tessaly.v1.RegistryService.IssueToken, post: /v1/tokens, body: "*"}
    - {selector: tessaly.v1.RegistryService.ExchangeAssertion, post: "/v1/tokens:exchange", body: "*"}
    - {selector: tessaly.v1.RegistryService.CreateFederationRule, post: /v1/federationRules, body: "*"}
    - {selector: tessaly.v1.RegistryService.ListFederationRules, get: /v1/federationRules}
    - {selector: tessaly.v1.RegistryService.RevokeFederationRule, post: "/v1/federationRules/{name=**}:revoke", body: "*"}
    - {selector: tessaly.v1.RegistryService.ListTokens, get: /v1/tokens}
    - {selector: tessaly.v1.RegistryService.SearchTokens, get: "/v1/tokens:search"}
    - selector: tessaly.v1.RegistryService.GetToken
      get: "/v1/tokens/{token_id}"
      additional_bindings: [{post: "/v1/tokens:getImported", body: "*"}]
    - {selector: tessaly.v1.RegistryService.UpdateToken, patch: "/v1/tokens/{token_id}", body: "*"}
    - {selector: tessaly.v1.RegistryService.DeleteToken, delete: "/v1/tokens/{token_id}"}
    - {selector: tessaly.v1.RegistryService.RotateToken, post: "/v1/tokens/{token_id}:rotate", body: "*"}
    - selector: tessaly.v1.RegistryService.RevokeToken
      post: "/v1/tokens/{token_id}:revoke"
      body: "*"
      additional_bindings: [{post: "/v1/tokens:revokeImported", body: "*"}]
    - {selector: tessaly.v1.RegistryService.ImportTokens, post: "/v1/tokens:import", body: "*"}
    - {selector: tessaly.v1.RegistryService.RevokePrefix, post: "/v1/tokens:revokePrefix", body: "*"}
    - {selector: tessaly.v1.RegistryService.BatchWrite, post: /v1/batch, body: "*"}

    - {selector: tessaly.v1.RestoreService.OpenRestore, post: /v1/restores, body: "*"}
    - {selector: tessaly.v1.RestoreService.ListRestores, get: /v1/restores}
    - {selector: tessaly.v1.RestoreService.GetRestore, get: "/v1/restores/{job_id}"}
    - {selector: tessaly.v1.RestoreService.CancelRestore, post: "/v1/restores/{job_id}:cancel", body: "*"}

    - {selector: tessaly.v1.ClusterService.ListEndpoints, get: /v1/endpoints}
    - {selector: tessaly.v1.ClusterService.GetNodeStatus, get: /v1/node}
    - {selector: tessaly.v1.ClusterService.GetClusterStatus, get: /v1/cluster}
    - {selector: tessaly.v1.ClusterService.Bootstrap, post: "/v1/cluster:bootstrap", body: "*"}
    - {selector: tessaly.v1.ClusterService.SetVotersPerZone, post: "/v1/cluster:setVotersPerZone", body: "*"}
    - {selector: tessaly.v1.ClusterService.AddNode, post: /v1/nodes, body: "*"}
    - {selector: tessaly.v1.ClusterService.DrainNode, post: "/v1/nodes/{name}:drain", body: "*"}
    - {selector: tessaly.v1.ClusterService.RemoveNode, delete: "/v1/nodes/{name}"}
    - {selector: tessaly.v1.ClusterService.ForceVerification, post: "/v1/nodes/{name}:forceVerification", body: "*"}

    - {selector: tessaly.v1.RecoveryService.StartRecovery, post: /v1/recovery, body: "*"}
    - {selector: tessaly.v1.RecoveryService.GetRecovery, get: /v1/recovery}
    - {selector: tessaly.v1.RecoveryService.AcceptLoss, post: "/v1/recovery:acceptLoss", body: "*"}
