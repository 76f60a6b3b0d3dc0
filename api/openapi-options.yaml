# The parts of openapi.swagger.json that the protobuf definitions do not contain.
openapiOptions:
  file:
    - file: api/tessaly/v1/check.proto
      option:
        info:
          title: Tessaly Registry
          version: v1
          description: Callers authenticate with a client certificate or with an admin token.
        schemes: [HTTPS]
        securityDefinitions:
          security:
            AdminToken: {type: TYPE_API_KEY, in: IN_HEADER, name: Authorization, description: Bearer TOKEN}
        security:
          - securityRequirement: {AdminToken: {}}
