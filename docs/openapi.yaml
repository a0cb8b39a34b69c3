openapi: 3.0.3
info:
  title: Cellgate wallet API
  version: "1"
  description: |
    Served by every gateway. api.md explains retries, epochs and limits.
    Account ids and keys are percent-encoded in paths, and paths are not normalised.
    A parameter, field or precondition that an operation does not list is refused with 400.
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
    put:
      operationId: openAccount
      x-scopes: [pay, create-money]
      summary: Open an account with a balance of 0, unless it exists
      responses:
        "200": {$ref: "#/components/responses/Account"}
        "201": {$ref: "#/components/responses/Account"}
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
    get:
      operationId: getAccount
      x-scopes: [read]
      summary: Read a balance
      responses:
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
    get:
      operationId: listEntries
      x-scopes: [read]
      summary: Read a page of an account's ledger, newest first
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
        - {name: before, in: query, description: Only versions below this one., schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: A page, which may be empty.
          headers: &served
            Cellgate-Cell: {$ref: "#/components/headers/Cell"}
            Cellgate-Epoch: {$ref: "#/components/headers/ServedEpoch"}
            Cellgate-Site: {$ref: "#/components/headers/Site"}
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
    post:
      operationId: deposit
      x-scopes: [create-money]
      summary: Add money
      parameters: &keyed
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdAgain"
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Epoch"
        - $ref: "#/components/parameters/Timeout"
      requestBody: {$ref: "#/components/requestBodies/AmountBody"}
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
    post:
      operationId: withdraw
      x-scopes: [pay]
      summary: Take money out
      parameters: *keyed
      requestBody: {$ref: "#/components/requestBodies/AmountBody"}
      responses: *payment
  /v1/accounts/{id}/transfers:
    post:
      operationId: transfer
      x-scopes: [pay]
      summary: Send money to another account
      description: The answer is the debit. The credit follows once, or the money returns once.
      parameters: *keyed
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
      responses: *payment
  /v1/accounts/{id}/transfers/{key}:
    get:
      operationId: getTransfer
      x-scopes: [read, pay]
      summary: See how far a transfer has got
      description: A 404 means only "not so far". getKey also shows a decline, and cancelKey gives the final answer.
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
                  amount: {$ref: "#/components/schemas/Amount"}
                  status: {type: string, enum: [pending, completed, returned]}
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
    get:
      operationId: getKey
      x-scopes: [read, pay, create-money]
      summary: See what became of a deposit, withdrawal or transfer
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
    post:
      operationId: cancelKey
      x-scopes: [pay, create-money]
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
                  existing: {type: integer, description: Opened earlier with the same balance.}
                  conflicts:
                    type: array
                    description: Opened earlier with the other balance given here, and left unchanged.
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
      description: The wallet token, or a named token that has one of the operation's x-scopes.
    admin: {type: http, scheme: bearer}
  parameters:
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
        Use ASCII, such as a UUID. Some HTTP libraries turn other characters into "?", so that two payments share a key.
        The quotes of "k" are part of the key.
      schema: {$ref: "#/components/schemas/KeyText"}
    IfMatch:
      name: If-Match
      in: header
      description: The version that the account must have, such as "7". A result that the key already has comes first.
      schema: {type: string}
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
    Site: {required: true, description: That store's site., schema: {type: string}}
    Ready: {description: This gateway is cut off or stopping. Try another site without waiting., schema: {type: string, enum: ["false"]}}
    Replayed: {description: The result was recorded under the key earlier., schema: {type: string, enum: ["true"]}}
  requestBodies:
    AmountBody:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [amount]
            properties:
              amount: {$ref: "#/components/schemas/Amount"}
  responses:
    Account:
      description: The account. The status is 201 if this request opened it.
      headers: *served
      content:
        application/json:
          schema:
            type: object
            required: [id, balance, version]
            properties:
              id: {$ref: "#/components/schemas/Name"}
              balance: {$ref: "#/components/schemas/Balance"}
              version: {type: integer, format: int64, minimum: 0, description: The number of entries in its ledger.}
    Applied:
      description: The ledger entry, which is durable at two sites.
      headers: &recorded
        Cellgate-Cell: {$ref: "#/components/headers/Cell"}
        Cellgate-Epoch: {$ref: "#/components/headers/ServedEpoch"}
        Cellgate-Site: {$ref: "#/components/headers/Site"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Entry"}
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
      description: invalid_request, unauthorized, forbidden, request_timeout, too_large or internal_error. Not applied.
      content: &problem
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    NotFound:
      description: account_not_found, transfer_not_found or key_not_found, so far. The key stays unused.
      headers: *served
      content: *problem
    WrongEpoch:
      description: stale_epoch or unknown_epoch. Never applied.
      headers:
        Cellgate-Epoch: {required: true, description: The cell's current epoch., schema: {type: integer, format: int64, minimum: 1}}
      content: *problem
    Declined:
      description: insufficient_funds, balance_limit or precondition_failed (412), which are recorded under the key, or key_reused or key_cancelled.
      headers: *recorded
      content: *problem
    TryLater:
      description: overloaded, cell_unavailable or not_ready. Never applied.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer}}
        Cellgate-Ready: {$ref: "#/components/headers/Ready"}
      content: *problem
    OutcomeUnknown:
      description: outcome_unknown. Send the request again with the same key, or cancel the key.
      headers:
        Cellgate-Ready: {$ref: "#/components/headers/Ready"}
      content: *problem
  schemas:
    Name: {type: string, minLength: 1, maxLength: 128, description: 1 to 128 bytes of UTF-8 with no control character.}
    KeyText: {type: string, minLength: 1, maxLength: 128, description: A Name. Spaces and tabs at its ends are no part of it.}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 1000000000000000, description: In minor units.}
    Balance: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Opening:
      type: object
      additionalProperties: false
      required: [id, balance]
      properties:
        id: {$ref: "#/components/schemas/Name"}
        balance: {$ref: "#/components/schemas/Balance"}
    Entry:
      type: object
      required: [version, kind, amount, balance, key, counterparty, time]
      properties:
        version: {type: integer, format: int64, minimum: 1}
        kind: {type: string, enum: [opening, deposit, withdrawal, transfer_out, transfer_in, transfer_return]}
        amount: {type: integer, format: int64, description: Negative for money going out.}
        balance: {$ref: "#/components/schemas/Balance"}
        key: {type: string, description: "The sender's key in all entries of a transfer, and empty in an opening entry."}
        counterparty: {type: string, description: "The other account of a transfer, or empty."}
        time: {type: string, format: date-time}
    KeyResult:
      type: object
      required: [key, status]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        status: {type: string, enum: [applied, declined, cancelled]}
        entry: {$ref: "#/components/schemas/Entry"}
        code: {type: string, enum: [insufficient_funds, balance_limit, precondition_failed], description: Why it was declined.}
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
            - key_not_found
            - method_not_allowed
            - request_timeout
            - stale_epoch
            - unknown_epoch
            - too_large
            - insufficient_funds
            - balance_limit
            - precondition_failed
            - key_reused
            - key_cancelled
            - overloaded
            - internal_error
            - cell_unavailable
            - not_ready
            - outcome_unknown
