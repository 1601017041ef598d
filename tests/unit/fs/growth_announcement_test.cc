// A write that extends a file which another node knows may wait for that file's size lock.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

// The parameter is the file's size. Writes beyond 256 KiB can join a batch.
class GrowthAnnouncementTest : public FaultInjectionTest,
                               public testing::WithParamInterface<uint64_t> {};

TEST_P(GrowthAnnouncementTest, WriteThatReturnsAfterAFenceHasTakenEffect) {
  const InodeId file = create_file(0, root, "file", std::string(GetParam(), 'a'));
  ASSERT_TRUE(lookup(1, root, "file"));
  // Node 0 then has every lock for the append, except the size lock.
  ASSERT_TRUE(write(0, file, 0, "b"));
  ASSERT_TRUE(sync(0, file));

  expect_faults();
  simulator.get_network().isolate("node0");
  std::optional<Result<WriteResult>> result;
  const auto append_text = [&]() -> Task<> {
    result = co_await get_node(0).write(caller, file, std::nullopt, as_byte_span("appended"));
  };
  cluster.spawn_client(0, append_text());
  ASSERT_TRUE(write(1, file, 0, "c"));
  ASSERT_FALSE(result.has_value());
  end_isolation();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(get_error(result.value_or(make_error(ETIMEDOUT))), 0);
  EXPECT_EQ(read(1, file, GetParam()), "appended");
  EXPECT_TRUE(sync(0, file));
}

INSTANTIATE_TEST_SUITE_P(Sizes, GrowthAnnouncementTest, testing::Values(100, kMebibyte));

}  // namespace
}  // namespace tandemfs
