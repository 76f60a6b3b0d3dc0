package checker

import "github.com/tessaly/registry/internal/devtools/verify/history"

// checkParentRevocation requires that a token is valid until the revocation of its client secret or federation rule is sent. Once that
// is acknowledged, none of its tokens is valid and it obtains no other, also after a restore, and after a recovery that kept it.
func checkParentRevocation(x *index, result *Result) {
	revocations := map[string]*history.Event{}
	for _, revocation := range x.byKind[history.RevokeParent] {
		revocations[revocation.Request.TokenID] = revocation
	}
	for _, use := range sortByStart(x.selectEvents(history.ObtainChild, history.OK), x.selectEvents(history.CheckChild, history.OK)) {
		isAccepted := use.Kind == history.ObtainChild || use.Result.State.IsLive()
		switch revocation := revocations[use.Request.TokenID]; {
		case revocation == nil || use.End < revocation.Start:
			result.expect(isAccepted, "a token was reported invalid before its parent's revocation", use)
		case revocation.Outcome == history.OK && revocation.End < use.Start && x.mustSurvive(revocation, use.Start):
			result.expect(!isAccepted, "a token was obtained or valid after its parent's revocation", revocation, use)
		}
	}
}
