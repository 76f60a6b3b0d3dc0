package adapter

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// queryParameters holds the names that a route accepts, in both spellings of protobuf JSON.
type queryParameters struct {
	names, jsonNames []string
	fields           []protoreflect.FieldDescriptor
}

// parametersByRoute covers the routes of api/http.yaml that take query parameters. A final slash stands for a path parameter.
var parametersByRoute = map[string]queryParameters{
	"GET /v1/accounts":        listParameters(new(tessalyv1.ListAccountsRequest), ""),
	"GET /v1/accounts/":       listParameters(new(tessalyv1.GetAccountRequest), "name"),
	"DELETE /v1/accounts/":    listParameters(new(tessalyv1.DeleteAccountRequest), "name"),
	"GET /v1/tokens":          listParameters(new(tessalyv1.ListTokensRequest), ""),
	"GET /v1/tokens:search":   listParameters(new(tessalyv1.SearchTokensRequest), ""),
	"GET /v1/federationRules": listParameters(new(tessalyv1.ListFederationRulesRequest), ""),
	"GET /v1/tokens/":         listParameters(new(tessalyv1.GetTokenRequest), "token_id"),
	"DELETE /v1/tokens/":      listParameters(new(tessalyv1.DeleteTokenRequest), "token_id"),
}

// listParameters returns the paths of the request's scalar fields, except for pathField.
func listParameters(request proto.Message, pathField protoreflect.Name) (parameters queryParameters) {
	var addFields func(fields protoreflect.FieldDescriptors, prefix, jsonPrefix string)
	addFields = func(fields protoreflect.FieldDescriptors, prefix, jsonPrefix string) {
		for index := range fields.Len() {
			field := fields.Get(index)
			name, jsonName := prefix+field.TextName(), jsonPrefix+field.JSONName()
			// A well-known type, such as a duration, is one parameter.
			if field.Message() != nil && field.Message().FullName().Parent() != "google.protobuf" {
				addFields(field.Message().Fields(), name+".", jsonName+".")
			} else if name != string(pathField) {
				parameters.names, parameters.jsonNames = append(parameters.names, name), append(parameters.jsonNames, jsonName)
				parameters.fields = append(parameters.fields, field)
			}
		}
	}
	addFields(request.ProtoReflect().Descriptor().Fields(), "", "")
	return parameters
}

// refuseIgnoredInput refuses the input that the generated handlers would ignore: an unknown, repeated or empty query
// parameter, and the body of a GET or a DELETE. An ignored expected_revision would make a conditional write unconditional.
func refuseIgnoredInput(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		err := validateQuery(request)
		if err == nil && (request.Method == http.MethodGet || request.Method == http.MethodDelete) {
			if size, _ := io.ReadFull(request.Body, make([]byte, 1)); size > 0 {
				err = newArgumentError("method=%s takes no body: send the fields as query parameters", request.Method)
			}
		}
		if err != nil {
			writeStatus(response, err)
			return
		}
		next.ServeHTTP(response, request)
	})
}

func validateQuery(request *http.Request) error {
	if request.URL.RawQuery == "" {
		return nil
	}
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newArgumentError("parse the query: %v", err)
	}
	collection, _, hasPathParameter := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/"), "/")
	route := request.Method + " /v1/" + collection
	if hasPathParameter {
		route += "/"
	}
	accepted, found := parametersByRoute[route]
	for name := range values {
		if !found {
			return newArgumentError("method=%s takes no query parameter on this path, but the request has %.40q", request.Method, name)
		}
		index := max(slices.Index(accepted.names, name), slices.Index(accepted.jsonNames, name))
		if index < 0 {
			return newArgumentError("unknown query parameter %.40q, expected one of %v", name, accepted.names)
		}
		if len(values[name]) > 1 && !accepted.fields[index].IsList() || name != accepted.names[index] && values.Has(accepted.names[index]) {
			return newArgumentError("query parameter %s is repeated, expected one value", accepted.names[index])
		}
		if field := accepted.fields[index]; isRestrictingField(field) && isZeroParameter(field, values.Get(name)) {
			return newZeroValueError(name)
		}
	}
	return nil
}

func isZeroParameter(field protoreflect.FieldDescriptor, text string) bool {
	return text == "" || field.Kind() != protoreflect.StringKind && strings.Trim(text, "0") == ""
}
