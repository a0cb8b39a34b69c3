openapi: 3.0.3
info:
  title: Cellgate wallet API
  version: "1"
  description: |
    Served by every gateway. api.md explains retries, epochs and limits.
    Account ids and keys are percent-encoded in paths, and paths are not normalised.
    A parameter, field or precondition that an operation does not list is refused with 400, and a method that a path does not list with 405.
    Even a probe needs a token to send a large body. Lengths are in bytes of UTF-8.
    After 429, any 5xx (a load balancer's 502 too) or a broken connection, send the same request with the same key.
security:
  - wallet: []
paths:
  /v1/accounts/{id}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - $ref: "#/components/parameters/IdAgain"
      - $ref: "#/components/parameters/Epoch"
      - $ref: "#/components/parameters/Timeout"
    put: &openAccount
      operationId: openAccount
      x-scopes: [pay, create-money]
      summary: Open an account with a balance of 0, unless it exists
      description: With no currency it fits any account, and opens one in the default currency, or a pocket in that of its account.
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                currency: {$ref: "#/components/schemas/Currency"}
      responses:
        "200": {$ref: "#/components/responses/Account"}
        "201": {$ref: "#/components/responses/Account"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Declined"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    get: &getAccount
      operationId: getAccount
      x-scopes: [read]
      summary: Read a balance
      responses: &read
        "200": {$ref: "#/components/responses/Account"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/entries:
    get: &listEntries
      operationId: listEntries
      x-scopes: [read]
      summary: Read a page of an account's ledger, newest first unless there is an after
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
        - {name: after, in: query, description: "Only versions above this one, oldest first.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: reference, in: query, description: "Only entries with this reference. It gets 503 not_indexed while the account's entries from before the upgrade are being indexed.", schema: {$ref: "#/components/schemas/Name"}}
        - {name: before, in: query, description: Only versions below this one., schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: A page, which may be empty.
          headers: &served
            Cellgate-Cell: {$ref: "#/components/headers/Cell"}
            Cellgate-Epoch: {$ref: "#/components/headers/ServedEpoch"}
            Cellgate-Site: {$ref: "#/components/headers/Site"}
            Cellgate-Served-By: {$ref: "#/components/headers/ServedBy"}
            Cellgate-Region: {$ref: "#/components/headers/Region"}
            Cellgate-Gateway-Site: {$ref: "#/components/headers/GatewaySite"}
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/deposits:
    post: &deposit
      operationId: deposit
      x-scopes: [create-money]
      summary: Add money
      parameters: &keyed
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IdempotencyKeyAgain"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [amount]
              properties:
                amount: {$ref: "#/components/schemas/Amount"}
                reference: {$ref: "#/components/schemas/Reference"}
      responses: &payment
        "200": {$ref: "#/components/responses/Applied"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/Declined"}
        "422": {$ref: "#/components/responses/Declined"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/accounts/{id}/withdrawals:
    post: &withdraw
      operationId: withdraw
      x-scopes: [pay]
      summary: Take money out
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [amount]
              properties:
                amount: {$ref: "#/components/schemas/Amount"}
                reference: {$ref: "#/components/schemas/Reference"}
                hold: {$ref: "#/components/schemas/HoldKey"}
                override: {$ref: "#/components/schemas/Override"}
                force: {$ref: "#/components/schemas/Force"}
                final: {$ref: "#/components/schemas/Final"}
      responses: *payment
  /v1/accounts/{id}/transfers:
    post: &transfer
      operationId: transfer
      x-scopes: [pay]
      summary: Send money to another account
      description: The answer is the debit. The credit follows once, or the money returns once.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IdempotencyKeyAgain"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [to, amount]
              properties:
                to: {$ref: "#/components/schemas/Name"}
                amount: {$ref: "#/components/schemas/Amount"}
                reference: {$ref: "#/components/schemas/Reference"}
                hold: {$ref: "#/components/schemas/HoldKey"}
                override: {$ref: "#/components/schemas/Override"}
                force: {$ref: "#/components/schemas/Force"}
                final: {$ref: "#/components/schemas/Final"}
                pocket: {$ref: "#/components/schemas/Pocket"}
                fee: {$ref: "#/components/schemas/Fee"}
                refund_of: {$ref: "#/components/schemas/RefundOf"}
      responses: *payment
  /v1/accounts/{id}/transfers/{key}:
    get: &getTransfer
      operationId: getTransfer
      x-scopes: [read, pay]
      summary: See how far a transfer has got
      description: A 404 means only "not so far". getKey also shows a decline, and cancelKey gives the final answer. One that was sent with Cellgate-Wait gets 503 while only its payee's cell can tell, and does not answer.
      parameters: &ofKey
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/KeyText"}}
        - $ref: "#/components/parameters/KeyAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The transfer.
          headers: *served
          content:
            application/json:
              schema:
                type: object
                required: [key, to, amount, status]
                properties:
                  key: {$ref: "#/components/schemas/Name"}
                  to: {$ref: "#/components/schemas/Name"}
                  pocket: {$ref: "#/components/schemas/Pocket"}
                  amount: {$ref: "#/components/schemas/Amount"}
                  status: {type: string, enum: [pending, completed, returned]}
                  reason: {$ref: "#/components/schemas/Reason"}
                  reference: {$ref: "#/components/schemas/Reference"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/payments:
    post: &pay
      operationId: pay
      x-scopes: [pay]
      summary: Pay several accounts under one key
      description: The answer shows the payment as it was accepted, or with Cellgate-Wait as it has ended. One that has failed still gets 200.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IdempotencyKeyAgain"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [legs]
              properties:
                legs:
                  type: array
                  description: They add up to at most 10^15.
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    required: [to, amount]
                    properties:
                      to: {$ref: "#/components/schemas/Name"}
                      pocket: {$ref: "#/components/schemas/Pocket"}
                      amount: {$ref: "#/components/schemas/Amount"}
                      reference: {$ref: "#/components/schemas/Reference"}
                mode: {$ref: "#/components/schemas/Mode"}
                reference: {$ref: "#/components/schemas/Reference"}
                hold: {$ref: "#/components/schemas/HoldKey"}
                final: {$ref: "#/components/schemas/Final"}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/Declined"}
        "422": {$ref: "#/components/responses/Declined"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/accounts/{id}/payments/{key}:
    get: &getPayment
      operationId: getPayment
      x-scopes: [read, pay]
      summary: Read a payment as it is now
      description: A 404 means only "not so far".
      parameters: *ofKey
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/keys/{key}:
    get: &getKey
      operationId: getKey
      x-scopes: [read, pay, create-money, manage]
      summary: See what became of a write
      description: A 404 means only "not so far", since the write may still be on its way.
      parameters: *ofKey
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/keys/{key}/cancel:
    post: &cancelKey
      operationId: cancelKey
      x-scopes: [pay, create-money, manage]
      summary: Get a key's final result, and cancel the key if it has none
      description: It undoes nothing. Only a 200 is final, so repeat the request after anything else.
      parameters: *ofKey
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/accounts/{id}/holds:
    post: &hold
      operationId: hold
      x-scopes: [pay]
      summary: Set money aside, until it is captured or released, or expires
      description: A replay shows the hold as it was made. getHold shows it as it is now.
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [amount, seconds]
              properties:
                amount: {$ref: "#/components/schemas/Amount"}
                seconds: {type: integer, minimum: 1, maximum: 2678400}
                reference: {$ref: "#/components/schemas/Reference"}
      responses: &held
        "200": {$ref: "#/components/responses/Hold"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/Declined"}
        "422": {$ref: "#/components/responses/Declined"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    get: &listHolds
      operationId: listHolds
      x-scopes: [read, pay]
      summary: List an account's open holds, oldest first
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/Holds"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/holds/{key}:
    get: &getHold
      operationId: getHold
      x-scopes: [read, pay]
      summary: Read a hold as it is now
      parameters: *ofKey
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/holds/{key}/release:
    post: &releaseHold
      operationId: releaseHold
      x-scopes: [pay]
      summary: End a hold if it is open, and get its final state
      parameters: *ofKey
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/accounts/{id}/status:
    post: &setStatus
      operationId: setStatus
      x-scopes: [manage]
      summary: Freeze, reopen or close an account
      description: Closing is final. It needs a balance of 0, no hold, and no pending transfer or fee, in the account and in each pocket.
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [status]
              properties:
                status: {$ref: "#/components/schemas/AccountStatus"}
      responses: &changed
        "200": {$ref: "#/components/responses/Account"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/Declined"}
        "422": {$ref: "#/components/responses/Declined"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/accounts/{id}/statement:
    get: &getStatement
      operationId: getStatement
      x-scopes: [read]
      summary: Find the versions and balances at the ends of a period
      description: Each boundary is the last version before the account's first entry dated then or later.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: until, in: query, required: true, schema: {type: string, format: date-time}}
      responses:
        "200": {$ref: "#/components/responses/Statement"}
        "404": {$ref: "#/components/responses/NotFound"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/accounts/{id}/holds/{key}/adjust:
    post: &adjustHold
      operationId: adjustHold
      x-scopes: [pay]
      summary: Change an open hold's amount, or its time, or both
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - {name: key, in: path, required: true, description: The hold's key., schema: {$ref: "#/components/schemas/KeyText"}}
        - $ref: "#/components/parameters/KeyAgain"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IdempotencyKeyAgain"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                amount: {type: integer, format: int64, minimum: 1, maximum: 1000000000000000, description: "The new amount, which includes what has been captured."}
                seconds: {type: integer, minimum: 1, maximum: 2678400, description: From now.}
      responses: *held
  /v1/accounts/{id}/policy:
    post: &setPolicy
      operationId: setPolicy
      x-scopes: [manage]
      summary: Set an account's credit, or its daily limit
      description: A field that is left out stays as it is. For a credit_limit above 0, a named token also needs the scope overdraw.
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                credit_limit: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000}
                daily_limit: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000, nullable: true, description: "null is no limit, and 0 allows nothing."}
      responses: *changed
  /v1/accounts/{id}/moves:
    post:
      operationId: move
      x-scopes: [pay]
      summary: Move money between two of an account's pockets, in one step
      description: The answer is the debit.
      parameters: *keyed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [from, to, amount]
              properties:
                from: {type: string, description: "A pocket, or empty for the account itself."}
                to: {type: string, description: Likewise.}
                amount: {$ref: "#/components/schemas/Amount"}
                to_amount: {$ref: "#/components/schemas/ToAmount"}
                reference: {$ref: "#/components/schemas/Reference"}
                override: {$ref: "#/components/schemas/Override"}
      responses: *payment
  /v1/accounts/{id}/pockets:
    get:
      operationId: listPockets
      x-scopes: [read]
      summary: Read an account and then all its pockets, at one instant
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      responses:
        <<: *read
        "200":
          description: The account, and then its pockets by name.
          headers: *served
          content:
            application/json:
              schema:
                type: object
                required: [pockets]
                properties:
                  pockets: {type: array, maxItems: 101, items: {$ref: "#/components/schemas/AccountState"}}
  # Each request of an account also works beneath one of its pockets.
  /v1/accounts/{id}/pockets/{name}:
    parameters:
      - $ref: "#/components/parameters/Id"
      - $ref: "#/components/parameters/IdAgain"
      - $ref: "#/components/parameters/PocketName"
      - $ref: "#/components/parameters/Epoch"
      - $ref: "#/components/parameters/Timeout"
    put: {<<: *openAccount, operationId: openPocket}
    get: {<<: *getAccount, operationId: getPocket}
  /v1/accounts/{id}/pockets/{name}/entries:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *listEntries, operationId: listEntriesInPocket}
  /v1/accounts/{id}/pockets/{name}/deposits:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *deposit, operationId: depositInPocket}
  /v1/accounts/{id}/pockets/{name}/withdrawals:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *withdraw, operationId: withdrawInPocket}
  /v1/accounts/{id}/pockets/{name}/transfers:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *transfer, operationId: transferInPocket}
  /v1/accounts/{id}/pockets/{name}/transfers/{key}:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *getTransfer, operationId: getTransferInPocket}
  /v1/accounts/{id}/pockets/{name}/payments:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *pay, operationId: payInPocket}
  /v1/accounts/{id}/pockets/{name}/payments/{key}:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *getPayment, operationId: getPaymentInPocket}
  /v1/accounts/{id}/pockets/{name}/keys/{key}:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *getKey, operationId: getKeyInPocket}
  /v1/accounts/{id}/pockets/{name}/keys/{key}/cancel:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *cancelKey, operationId: cancelKeyInPocket}
  /v1/accounts/{id}/pockets/{name}/holds:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *hold, operationId: holdInPocket}
    get: {<<: *listHolds, operationId: listHoldsInPocket}
  /v1/accounts/{id}/pockets/{name}/holds/{key}:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *getHold, operationId: getHoldInPocket}
  /v1/accounts/{id}/pockets/{name}/holds/{key}/release:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *releaseHold, operationId: releaseHoldInPocket}
  /v1/accounts/{id}/pockets/{name}/status:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *setStatus, operationId: setStatusInPocket}
  /v1/accounts/{id}/pockets/{name}/statement:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    get: {<<: *getStatement, operationId: getStatementInPocket}
  /v1/accounts/{id}/pockets/{name}/holds/{key}/adjust:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *adjustHold, operationId: adjustHoldInPocket}
  /v1/accounts/{id}/pockets/{name}/policy:
    parameters: [{$ref: "#/components/parameters/PocketName"}]
    post: {<<: *setPolicy, operationId: setPolicyInPocket}
  /v1/admin/currency:
    put:
      operationId: nameDefaultCurrency
      security:
        - admin: []
      summary: Name the default currency, once
      description: The answer waits until every cell has the name, or the request's time is up.
      parameters:
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [currency]
              properties:
                currency: {$ref: "#/components/schemas/Currency"}
      responses:
        "200": {$ref: "#/components/responses/DefaultCurrency"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    get:
      operationId: getDefaultCurrency
      security:
        - admin: []
      summary: Read the name of the default currency
      parameters:
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": {$ref: "#/components/responses/DefaultCurrency"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/admin/import:
    post:
      operationId: importAccounts
      summary: Open accounts of one cell with their balances
      security:
        - admin: []
      parameters:
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [accounts]
              properties:
                accounts: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Opening"}}
      responses:
        "200":
          description: What became of the accounts.
          headers: *served
          content:
            application/json:
              schema:
                type: object
                required: [opened, existing, conflicts]
                properties:
                  opened: {type: integer}
                  existing: {type: integer, description: Opened earlier with the same balance and currency.}
                  conflicts:
                    type: array
                    description: Opened earlier with the other balance or currency given here, and left unchanged.
                    items: {$ref: "#/components/schemas/Opening"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/events:
    get:
      operationId: listEvents
      x-scopes: [events]
      summary: Read the committed writes that follow a cursor, each once and an account's in order
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - {name: after, in: query, required: true, description: "start, now, or the cursor of an earlier answer. With no wait, now gives only a cursor. It gets 503 if no cell gives the time for those that are behind.", schema: {type: string}}
        - {name: cells, in: query, description: "Numbers and ranges, such as 0-31,40. The default is all. The cursor must have each.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait, in: query, description: Seconds to wait for an event., schema: {type: integer, minimum: 0, maximum: 60, default: 0}}
      responses:
        "200":
          description: A page. With no wait, one with neither events nor cells behind means that nothing else had been committed.
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, behind]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  cursor: {type: string}
                  behind: {type: array, description: The cells that could not be read in time. Try another site if that lasts., items: {type: integer, minimum: 0, maximum: 255}}
        "410":
          description: cursor_withdrawn. A force or a restore has lost events that the cursor covers.
          content:
            application/problem+json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Problem"
                  - type: object
                    required: [cells, cursor]
                    properties:
                      cells: {type: array, items: {type: integer, minimum: 0, maximum: 255}}
                      cursor: {type: string, description: It goes back in those cells to before the first event that was lost.}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "403": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
  /v1/cells:
    get:
      operationId: listCells
      summary: Read this gateway's table of cells and sites
      security:
        - wallet: []
        - admin: []
      responses:
        "200":
          description: All 256 cells, in order.
          content:
            application/json:
              schema:
                type: object
                required: [site, cells]
                properties:
                  site: {type: string, description: The gateway's own.}
                  cells:
                    type: array
                    minItems: 256
                    maxItems: 256
                    items:
                      type: object
                      required: [cell, epoch, state, home, standby]
                      properties:
                        cell: {type: integer, minimum: 0, maximum: 255}
                        epoch: {type: integer, format: int64, minimum: 0}
                        state: {type: string, enum: [unknown, serving, isolated, catching_up, promoted, open]}
                        home: {type: string, description: "A site, or empty if none is known."}
                        standby: {type: string}
                  regions:
                    type: array
                    description: Absent if the cluster has none. An id's cell is its region's first, plus its CRC-32 modulo cells. The last has no name, and holds all other ids.
                    items:
                      type: object
                      required: [name, first, cells]
                      properties:
                        name: {type: string}
                        first: {type: integer, minimum: 0, maximum: 255}
                        cells: {type: integer, minimum: 1, maximum: 255}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
  /healthz:
    get:
      operationId: health
      summary: See that the process is alive
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
  /readyz:
    get:
      operationId: ready
      summary: See whether this gateway should be sent requests
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        "400": {$ref: "#/components/responses/Refused"}
        "401": {$ref: "#/components/responses/Refused"}
        "408": {$ref: "#/components/responses/Refused"}
        "413": {$ref: "#/components/responses/Refused"}
        "429": {$ref: "#/components/responses/TryLater"}
        "431": {$ref: "#/components/responses/Refused"}
        "500": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryLater"}
components:
  securitySchemes:
    wallet:
      type: http
      scheme: bearer
      description: The wallet token, or a named token that has one of the operation's x-scopes. A named token may be limited to some accounts and to a rate, and may expire. Every key in a request is one of the token's tenant.
    admin: {type: http, scheme: bearer}
  parameters:
    PocketName: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Pocket"}}
    Id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    IdAgain:
      name: Cellgate-Account
      in: header
      description: The id again, percent-encoded. If a proxy has rewritten the path, the request is refused.
      schema: {type: string}
    KeyAgain:
      name: Cellgate-Key
      in: header
      description: The path's key again, percent-encoded, for the same check.
      schema: {type: string}
    Key:
      name: Idempotency-Key
      in: header
      required: true
      description: |
        Use ASCII, such as a UUID. Some HTTP libraries turn other characters into "?", so a new key with one is refused, unless Cellgate-Idempotency-Key repeats it.
        The quotes of "k" are part of the key.
      schema: {$ref: "#/components/schemas/KeyText"}
    IdempotencyKeyAgain:
      name: Cellgate-Idempotency-Key
      in: header
      description: The Idempotency-Key again, percent-encoded. If the two differ, the request is refused.
      schema: {type: string}
    IfMatch:
      name: If-Match
      in: header
      description: The version that the account must have, such as "7". A result that the key already has comes first.
      schema: {type: string}
    Wait:
      name: Cellgate-Wait
      in: header
      description: Answer only once the transfer has settled, the request's time is up, or the cell cannot keep the wait. It is no part of what the key stands for.
      schema: {type: string, enum: [settled]}
    Epoch:
      name: Cellgate-Epoch
      in: header
      description: Serve the request in this epoch of its cell, or not at all.
      schema: {type: integer, format: int64, minimum: 0}
    Timeout:
      name: Cellgate-Timeout-Ms
      in: header
      description: How long to wait for an answer. More than 60000 counts as 60000.
      schema: {type: integer, format: int64, minimum: 1, default: 5000}
  headers:
    Cell: {required: true, description: The account's cell., schema: {type: integer, minimum: 0, maximum: 255}}
    ServedEpoch: {required: true, description: The epoch in which the store took the request., schema: {type: integer, format: int64, minimum: 1}}
    ServedBy: {required: true, description: "The site that answered: the home's, or for a read perhaps the standby's.", schema: {type: string}}
    Site: {required: true, description: The site of the cell's home. It is unlisted-N if the gateway's configuration lacks the site., schema: {type: string}}
    Region: {description: "The account's region, if the cluster has regions.", schema: {type: string}}
    GatewaySite: {description: The gateway's own site. Every answer has it., schema: {type: string}}
    Ready: {description: This gateway is cut off or full or stopping. Try another site without waiting., schema: {type: string, enum: ["false"]}}
    Transfer: {description: "Answers Cellgate-Wait. After pending, repeat the request. Only a payment can have failed.", schema: {type: string, enum: [pending, completed, returned, failed]}}
    Replayed: {description: The result was recorded under the key earlier., schema: {type: string, enum: ["true"]}}
  responses:
    Account:
      description: The account. The status is 201 if this request opened it.
      headers: &recorded
        Cellgate-Cell: {$ref: "#/components/headers/Cell"}
        Cellgate-Epoch: {$ref: "#/components/headers/ServedEpoch"}
        Cellgate-Site: {$ref: "#/components/headers/Site"}
        Cellgate-Served-By: {$ref: "#/components/headers/ServedBy"}
        Cellgate-Region: {$ref: "#/components/headers/Region"}
        Cellgate-Gateway-Site: {$ref: "#/components/headers/GatewaySite"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/AccountState"}
    Applied:
      description: The ledger entry, which is durable at two sites.
      headers: &awaited
        Cellgate-Cell: {$ref: "#/components/headers/Cell"}
        Cellgate-Epoch: {$ref: "#/components/headers/ServedEpoch"}
        Cellgate-Site: {$ref: "#/components/headers/Site"}
        Cellgate-Served-By: {$ref: "#/components/headers/ServedBy"}
        Cellgate-Region: {$ref: "#/components/headers/Region"}
        Cellgate-Gateway-Site: {$ref: "#/components/headers/GatewaySite"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
        Cellgate-Transfer: {$ref: "#/components/headers/Transfer"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Entry"}
    Payment:
      description: The payment.
      headers: *awaited
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PaymentState"}
    Hold:
      description: The hold.
      headers: *recorded
      content:
        application/json:
          schema: {$ref: "#/components/schemas/HoldState"}
    Holds:
      description: The open holds.
      headers: *served
      content:
        application/json:
          schema:
            type: object
            required: [holds]
            properties:
              holds: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/HoldState"}}
    Statement:
      description: The period's entries are those above the opening version, through the closing one.
      headers: *served
      content:
        application/json:
          schema:
            type: object
            required: [opening, closing]
            properties:
              opening: {$ref: "#/components/schemas/Boundary"}
              closing: {$ref: "#/components/schemas/Boundary"}
    DefaultCurrency:
      description: The currency of each account that states none.
      headers: *served
      content:
        application/json:
          schema:
            type: object
            required: [currency, pending_cells]
            properties:
              currency: {type: string, description: Empty until it is named.}
              pending_cells: {type: integer, minimum: 0, description: How many cells have yet to confirm it.}
    Recorded:
      description: What the key stands for, which never changes.
      headers: *served
      content:
        application/json:
          schema: {$ref: "#/components/schemas/KeyResult"}
    Healthy:
      description: All is well.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok]}
    Refused:
      description: invalid_request, unauthorized, forbidden, request_timeout, too_large, internal_error or quarantined. Not applied.
      content: &problem
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    NotFound:
      description: account_not_found, transfer_not_found, hold_not_found, entry_not_found or key_not_found, so far. The key stays unused.
      headers: *served
      content: *problem
    WrongEpoch:
      description: stale_epoch, unknown_epoch or not_finalized. Never applied.
      headers:
        Cellgate-Epoch: {description: The cell's current epoch. It comes with the first two., schema: {type: integer, format: int64, minimum: 1}}
      content: *problem
    Conflict:
      description: currency_mismatch, stale_epoch, unknown_epoch or not_finalized. Not applied.
      content: *problem
    Declined:
      description: One of the codes of a KeyResult, which is recorded under the key, or key_reused or key_cancelled. For a new pocket, pocket_limit or account_closed.
      headers: *recorded
      content: *problem
    TryLater:
      description: overloaded, rate_limited, cell_unavailable, history_unavailable or not_ready. Never applied.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer}}
        Cellgate-Ready: {$ref: "#/components/headers/Ready"}
        Cellgate-Gateway-Site: {$ref: "#/components/headers/GatewaySite"}
      content: *problem
    OutcomeUnknown:
      description: outcome_unknown. Send the request again with the same key, or cancel the key.
      headers:
        Cellgate-Ready: {$ref: "#/components/headers/Ready"}
        Cellgate-Gateway-Site: {$ref: "#/components/headers/GatewaySite"}
      content: *problem
  schemas:
    Name: {type: string, minLength: 1, maxLength: 128, description: 1 to 128 bytes of UTF-8 with no control character.}
    KeyText: {type: string, minLength: 1, maxLength: 128, description: A Name. Spaces and tabs at its ends are no part of it.}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 1000000000000000, description: In minor units.}
    Balance: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    SignedBalance: {type: integer, format: int64, minimum: -9007199254740991, maximum: 9007199254740991, description: Negative only by credit or a forced debit.}
    Pocket: {type: string, minLength: 1, maxLength: 128, description: "A Name with no slash, and not . or .."}
    Force: {type: boolean, description: "If true, the debit is made whatever is available, and a named token also needs the scope overdraw."}
    Final: {type: boolean, default: true, description: "If false, a capture leaves the rest of its hold open."}
    ToAmount: {type: integer, format: int64, minimum: 1, maximum: 1000000000000000, description: "What a move credits, if and only if the currencies differ. A named token also needs the scope exchange."}
    Opening:
      type: object
      additionalProperties: false
      required: [id, balance]
      properties:
        id: {$ref: "#/components/schemas/Name"}
        balance: {$ref: "#/components/schemas/Balance"}
        currency: {$ref: "#/components/schemas/Currency"}
    Tenant: {type: string, minLength: 1, description: "The tenant that owns the key, unless that is main."}
    Currency: {type: string, pattern: "^[A-Z0-9]{3,12}$"}
    Reference: {type: string, minLength: 1, maxLength: 128, description: "A Name of the caller's, which is copied to every entry that the payment causes."}
    HoldKey: {type: string, minLength: 1, maxLength: 128, description: The key of the hold that is captured. The rest of it is freed unless final is false.}
    Override: {type: boolean, description: "If true, money may leave a frozen account, and a named token also needs the scope manage."}
    RefundOf: {type: integer, format: int64, minimum: 1, description: "The version of the transfer_in that is paid back, in the sender's own ledger."}
    Reason:
      type: string
      description: Why a transfer came back.
      enum: [account_not_found, account_closed, account_frozen, currency_mismatch, balance_limit, quarantined]
    Fee:
      type: object
      description: What the payee passes on as the money arrives. It is at most the transfer's amount, and not to the payee.
      additionalProperties: false
      required: [to, amount]
      properties:
        to: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Amount"}
    AccountStatus: {type: string, enum: [open, frozen, closed]}
    AccountState:
      type: object
      required: [id, balance, version, currency, status, held, available]
      properties:
        id: {$ref: "#/components/schemas/Name"}
        pocket: {$ref: "#/components/schemas/Pocket"}
        balance: {$ref: "#/components/schemas/SignedBalance"}
        version: {type: integer, format: int64, minimum: 0, description: The number of entries in its ledger.}
        currency: {type: string, description: "Empty for the default currency, until that is named."}
        status: {$ref: "#/components/schemas/AccountStatus"}
        held: {$ref: "#/components/schemas/Balance"}
        available: {$ref: "#/components/schemas/SignedBalance"}
        spendable: {type: integer, format: int64, description: Available and the credit. Only the replay of a write from before the upgrade lacks it.}
        credit_limit: {$ref: "#/components/schemas/Amount"}
        daily_limit: {$ref: "#/components/schemas/Balance"}
    HoldState:
      type: object
      required: [key, amount, captured, status, seconds_left]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        amount: {$ref: "#/components/schemas/Amount"}
        captured: {$ref: "#/components/schemas/Balance"}
        status: {type: string, enum: [open, captured, released, expired]}
        seconds_left: {type: integer, minimum: 0, description: "Rounded up, and 0 once it has ended."}
        reference: {$ref: "#/components/schemas/Reference"}
        tenant: {$ref: "#/components/schemas/Tenant"}
    Mode: {type: string, enum: [all, each], default: all, description: "With all, every leg is credited or none is. With each, every leg is debited, and then credited or returned."}
    Failure:
      type: string
      description: Why a leg came back, or a payment failed.
      enum: [account_not_found, account_closed, account_frozen, currency_mismatch, balance_limit, quarantined, not_agreed, hold_not_open]
    PaymentState:
      type: object
      required: [key, status, mode, amount, version, legs]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        status: {type: string, enum: [pending, completed, failed], description: "It is pending until no leg is. In the mode each, a completed payment may have returned legs."}
        reason: {$ref: "#/components/schemas/Failure"}
        mode: {$ref: "#/components/schemas/Mode"}
        amount: {$ref: "#/components/schemas/Amount"}
        version: {type: integer, format: int64, minimum: 0, description: "The payer's, as the request left it."}
        reference: {$ref: "#/components/schemas/Reference"}
        legs:
          type: array
          items:
            type: object
            required: [to, amount, status]
            properties:
              to: {$ref: "#/components/schemas/Name"}
              pocket: {$ref: "#/components/schemas/Pocket"}
              amount: {$ref: "#/components/schemas/Amount"}
              status: {type: string, enum: [pending, completed, returned, failed]}
              reason: {$ref: "#/components/schemas/Failure"}
              reference: {$ref: "#/components/schemas/Reference"}
    Boundary:
      type: object
      required: [version, balance]
      properties:
        version: {type: integer, format: int64, minimum: 0}
        balance: {$ref: "#/components/schemas/SignedBalance"}
    Entry:
      type: object
      required: [version, kind, amount, balance, key, counterparty, time]
      properties:
        version: {type: integer, format: int64, minimum: 1}
        kind: {type: string, enum: [opening, deposit, withdrawal, transfer_out, transfer_in, transfer_return, move_out, move_in]}
        amount: {type: integer, format: int64, description: Negative for money going out.}
        balance: {$ref: "#/components/schemas/SignedBalance"}
        key: {type: string, description: "The sender's key in all entries of a transfer and of its fee, and empty in an opening entry."}
        counterparty: {type: string, description: "The other account of a transfer, its own in a move, or empty."}
        counterparty_pocket: {$ref: "#/components/schemas/Pocket"}
        to_amount: {$ref: "#/components/schemas/ToAmount"}
        force: {$ref: "#/components/schemas/Force"}
        partial: {type: boolean, description: A capture that was not final.}
        time: {type: string, format: date-time}
        reference: {$ref: "#/components/schemas/Reference"}
        hold: {$ref: "#/components/schemas/HoldKey"}
        override: {$ref: "#/components/schemas/Override"}
        fee: {$ref: "#/components/schemas/Fee"}
        refund_of: {$ref: "#/components/schemas/RefundOf"}
        leg: {type: integer, minimum: 1, maximum: 1000, description: "The number of the leg that caused it, if its key is a payment's."}
        fee_of: {type: integer, format: int64, minimum: 1, description: "In a fee's entries, the version of the payee's credit that bore it."}
        reason: {$ref: "#/components/schemas/Reason"}
        tenant: {$ref: "#/components/schemas/Tenant"}
        caller: {type: string, description: "The name of the token whose request caused the entry. Entries from before the cluster had tenants lack it."}
    Event:
      type: object
      description: A row of the export's table activity-full. A column that does not apply is empty or 0.
      required: [account, version, kind, amount, balance, key, counterparty, time, currency, reference, reason, hold, override, fee_to, fee_amount, fee_of, refund_of, hold_amount, hold_seconds, status_change, tenant, caller, leg, counterparty_pocket, force, partial, to_amount, pocket, credit_limit, daily_limit]
      properties:
        account: {$ref: "#/components/schemas/Name"}
        version: {type: integer, format: int64, description: "The entry's, or 0."}
        kind: {type: string, description: "An Entry's, or hold_, payment_ or account_ and a status, or hold_adjusted, policy_set or transfer_resent."}
        amount: {type: integer, format: int64}
        balance: {type: integer, format: int64}
        key: {type: string}
        counterparty: {type: string}
        time: {type: string, format: date-time}
        currency: {type: string}
        reference: {type: string}
        reason: {type: string}
        hold: {type: string}
        override: {type: integer, enum: [0, 1]}
        fee_to: {type: string}
        fee_amount: {type: integer, format: int64}
        fee_of: {type: integer, format: int64}
        refund_of: {type: integer, format: int64}
        hold_amount: {type: integer, format: int64}
        hold_seconds: {type: integer, format: int64}
        status_change: {type: integer, format: int64}
        tenant: {type: string}
        caller: {type: string}
        leg: {type: integer}
        counterparty_pocket: {type: string}
        force: {type: integer, enum: [0, 1]}
        partial: {type: integer, enum: [0, 1]}
        to_amount: {type: integer, format: int64}
        pocket: {type: string, description: Each pocket counts its own versions.}
        credit_limit: {type: integer, format: int64}
        daily_limit: {type: integer, format: int64, description: "In a policy_set, -1 is no limit."}
    KeyResult:
      type: object
      required: [key, status]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        status: {type: string, enum: [applied, declined, cancelled]}
        entry: {$ref: "#/components/schemas/Entry"}
        hold: {$ref: "#/components/schemas/HoldState"}
        account: {$ref: "#/components/schemas/AccountState"}
        payment: {$ref: "#/components/schemas/PaymentState"}
        pocket: {$ref: "#/components/schemas/Pocket"}
        code:
          type: string
          description: Why it was declined.
          enum: [insufficient_funds, balance_limit, precondition_failed, account_frozen, account_closed, account_not_empty, hold_not_open, over_capture, hold_limit, not_refundable, over_refund, limit_exceeded, too_many_entries]
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        code:
          type: string
          enum:
            - invalid_request
            - unauthorized
            - forbidden
            - not_found
            - account_not_found
            - transfer_not_found
            - payment_not_found
            - key_not_found
            - method_not_allowed
            - request_timeout
            - stale_epoch
            - unknown_epoch
            - not_finalized
            - cursor_withdrawn
            - too_large
            - insufficient_funds
            - balance_limit
            - precondition_failed
            - hold_not_found
            - entry_not_found
            - currency_mismatch
            - account_frozen
            - account_closed
            - account_not_empty
            - hold_not_open
            - over_capture
            - hold_limit
            - not_refundable
            - over_refund
            - limit_exceeded
            - too_many_entries
            - pocket_limit
            - key_reused
            - key_cancelled
            - overloaded
            - rate_limited
            - internal_error
            - quarantined
            - cell_unavailable
            - history_unavailable
            - not_indexed
            - not_ready
            - outcome_unknown
