package gateway

import (
	"path/filepath"
	"reflect"
	"runtime"
	"testing"
)

// overHTTP2 begins the name of each test whose rig.do speaks HTTP/2.
const overHTTP2 = "TestHTTP2"

func TestHTTP2KeepsEveryRuleOfTheAPI(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestWallet, TestAwkwardIDsAreDistinct, TestInvalidRequestsNameTheirFault, TestUnknownRoutes, TestTokens, TestImport, TestRefusals,
		TestEqualHeldWritesGiveOneResultAndReplays, TestNothingThatAnApplicationReturnsStopsTheGateway, TestANamedTokenDoesOnlyWhatItsScopesAllow,
		TestAProvisionalAnswerWaitsAndThenGivesTheCommandsResultWhateverHappens, TestAnApplicationsHeaderCannotSplitAnAnswerOrReplaceTheGateways,
		TestACommandMayNeedAFurtherScope, TestNoAnswerMayBeCached, TestTheLargestTracingHeadersAreTaken, TestAKeyMeansTheSameInAHeaderAndInAPath,
		TestAnIDMeansTheSameInAPathAndInABody, TestHoldsStatusesAndStatements, TestNoPartOfARequestIsIgnored, TestWhatClientsAndProxiesAddIsAccepted,
		TestRepeatedNamesCatchARewrittenPath, TestIfMatch, TestKeyLookupAndCancel, TestPanicRefusesOneRequest, TestUnreadableRequests,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(filepath.Ext(name)[1:], test)
	}
}
