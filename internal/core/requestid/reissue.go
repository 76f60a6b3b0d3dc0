package requestid

// ReissueSuffix ends the ID of a request with which 'tessaly token reissue' replaces a revoked account. Nothing else in the history
// tells that from an operator's deletion of the account and creation of another.
const ReissueSuffix = "-reissue"
