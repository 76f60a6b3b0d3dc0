package token

import "strings"

// ParseBearer returns the credential of an Authorization header with the Bearer scheme (RFC 6750), or "".
func ParseBearer(authorization string) string {
	scheme, credential, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.Trim(credential, " \t")
}
