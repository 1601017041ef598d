#include "fuse/process/thread_files.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

TEST(ThreadFilesTest, ParsesTheRegistersOfA64BitCaller) {
  constexpr std::string_view kText =
      "257 0xffffff9c 0x55c9f5d8cac0 0xc1 0x180 0x0 0x6 0x7ffd5c1e0a48 0x401000\n";
  const std::optional<SystemCallRegisters> registers = parse_system_call_registers(kText);
  ASSERT_TRUE(registers);
  EXPECT_EQ(registers->number, 257);
  EXPECT_EQ(registers->arguments,
            (std::array<uint64_t, 6>{0xffffff9c, 0x55c9f5d8cac0, 0xc1, 0x180, 0, 6}));
  EXPECT_FALSE(registers->is_32_bit);
  EXPECT_EQ(parse_system_call_number(kText), 257);
}

TEST(ThreadFilesTest, NumberOfA32BitCallerIsUnknown) {
  constexpr std::string_view kText = "82 0x1 0x2 0x3 0x4 0x5 0x6 0xffffd000 0xf7fc4549\n";
  EXPECT_TRUE(parse_system_call_registers(kText).value().is_32_bit);
  EXPECT_EQ(parse_system_call_number(kText), std::nullopt);
}

TEST(ThreadFilesTest, ThreadOutsideASystemCallHasNoRegisters) {
  // The last text is that of an io_uring worker.
  for (const std::string_view text : {"", "running\n", "-1 0x7ffd5c1e0a48 0x7f42c04d44a3\n",
                                      "82 0x1 0x2 0x3 0x4 0x5 0x6 0x7ffd5c1e0a48 0x0\n"}) {
    EXPECT_FALSE(parse_system_call_registers(text)) << text;
    EXPECT_EQ(parse_system_call_number(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace tandemfs
