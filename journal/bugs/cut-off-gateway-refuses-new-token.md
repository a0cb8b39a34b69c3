# A gateway that is cut off refuses a new token for good

**Found by** a tester, which was a model. 068a7675 has it too.

**How it showed.** `apply` added a token while one site of five was cut off. That site's gateway answered it with 401, which no client retries. 20 of 100 deposits failed, and one `Consume` of five ended, in two runs of two.

**Cause.** The same as that of the [false `not_finalized`](false-not-finalized.md): a final answer rested on what the gateway had not heard.

**Fix.** A gateway that is not ready answers 503 with `Cellgate-Ready: false`, if a later roster could undo its refusal: the token is unknown, has expired or lacks a right. One that it knows to be withdrawn still gets 401, as does a request with none.
To keep the 401 and only add the header was the other option. But every client would have had to learn to retry it, and the released one does not.

**Cost.** A mistyped token gets 503 from such a gateway, with a `detail` that says why. The log still counts it as `unknown_token`.

**Test.** `TestAGatewayThatIsNotReadyRefusesNoTokenForGoodThatMayHaveBeenAdded`.
