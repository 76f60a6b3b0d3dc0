package adapter

import (
	"encoding/json"
	"net/http"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	tokenReviewKind = "TokenReview"
	// kubernetesNamePrefix starts every user and group. Without it, whoever may create an account could take
	// the name system:kube-scheduler, or a scope named system:masters.
	kubernetesNamePrefix = "tessaly:"
)

var tokenReviewVersions = []string{"authentication.k8s.io/v1", "authentication.k8s.io/v1beta1"}

type tokenReviewRequest struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Spec       struct {
		Token     string   `json:"token"`
		Audiences []string `json:"audiences"`
	} `json:"spec"`
}

// tokenReviewResponse omits the spec, which holds the secret.
type tokenReviewResponse struct {
	APIVersion string            `json:"apiVersion"`
	Kind       string            `json:"kind"`
	Status     tokenReviewStatus `json:"status"`
}

type tokenReviewStatus struct {
	Authenticated bool            `json:"authenticated"`
	User          *kubernetesUser `json:"user,omitempty"`
	Audiences     []string        `json:"audiences,omitempty"`
}

type kubernetesUser struct {
	Username string   `json:"username"`
	UID      string   `json:"uid"`
	Groups   []string `json:"groups,omitempty"`
}

// handleTokenReview serves kube-apiserver's token authentication webhook. A refusal is an HTTP error,
// because kube-apiserver caches "authenticated": false.
func (s *Services) handleTokenReview(response http.ResponseWriter, request *http.Request) {
	review, err := parseTokenReview(response, request)
	var checked *tessalyv1.CheckResponse
	if err == nil {
		checked, err = s.checkToken(buildCallerContext(request, request.Header["Authorization"]), review.Spec.Token, readSendTime(request))
	}
	if err != nil {
		writeStatus(response, err)
		return
	}
	writeJSON(response, http.StatusOK, &tokenReviewResponse{
		APIVersion: review.APIVersion, Kind: tokenReviewKind, Status: buildReviewStatus(checked, review.Spec.Audiences),
	})
}

func parseTokenReview(response http.ResponseWriter, request *http.Request) (*tokenReviewRequest, error) {
	body, err := readSmallBody(response, request)
	if err != nil {
		return nil, err
	}
	review := new(tokenReviewRequest)
	if err := json.Unmarshal(body, review); err != nil {
		return nil, newArgumentError("parse the TokenReview: %v", err)
	}
	if review.Kind != tokenReviewKind || !slices.Contains(tokenReviewVersions, review.APIVersion) {
		return nil, newArgumentError("expected kind=%s and an apiVersion in %v", tokenReviewKind, tokenReviewVersions)
	}
	return review, nil
}

// buildReviewStatus accepts a token with audiences only for those that were requested. A token without
// audiences gets none, which Kubernetes takes as valid for the API server alone.
func buildReviewStatus(checked *tessalyv1.CheckResponse, requestedAudiences []string) tokenReviewStatus {
	var audiences []string
	for _, audience := range checked.GetAudiences() {
		if slices.Contains(requestedAudiences, audience) {
			audiences = append(audiences, audience)
		}
	}
	if !isValid(checked) || (len(checked.GetAudiences()) > 0 && len(audiences) == 0) {
		return tokenReviewStatus{}
	}
	user := &kubernetesUser{Username: kubernetesNamePrefix + checked.GetAccount(), UID: formatUID(checked.GetAccountUid())}
	for _, scope := range checked.GetScopes() {
		user.Groups = append(user.Groups, kubernetesNamePrefix+scope)
	}
	return tokenReviewStatus{Authenticated: true, User: user, Audiences: audiences}
}
