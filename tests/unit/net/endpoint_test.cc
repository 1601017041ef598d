#include "net/endpoint.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

TEST(EndpointTest, ParsesAndFormatsAddresses) {
  EXPECT_EQ(parse_endpoint("[::1]:65535"), (Endpoint{"::1", 65535}));
  for (const char* text : {"array.example:10809", "127.0.0.1:0", "[::1]:7"}) {
    EXPECT_EQ(parse_endpoint(text).value().to_string(), text);
  }
}

TEST(EndpointTest, RejectsMalformedAddresses) {
  for (const char* text : {"", "host", "host:", ":7", "host:65536", "host:-1", "host:7x", "::1:7",
                           "[]:7", "nbd://host:7", "a:1,b:2"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

}  // namespace
}  // namespace tandemfs
