#include "fuse/restart/connection_state.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <bit>

#include "fuse/process/socket_pair.h"
#include "fuse/restart/supervisor_message.h"

namespace tandemfs {
namespace {

constexpr NodeId kNodeId = 5;

// SharedMemory::create_file would need root.
FileDescriptor create_state_file() {
  FileDescriptor file(memfd_create("state", MFD_CLOEXEC));
  EXPECT_EQ(ftruncate(file.get(), off_t{2} << 30), 0);
  return file;
}

// A socket stands for the FUSE device.
class ConnectionStateTest : public testing::Test {
 protected:
  ConnectionStateTest() { state_.recover_state(kNoDevice); }

  fuse_in_header receive_request(uint32_t opcode, ByteSpan body = {}) {
    last_request_id_ += 2;
    const fuse_in_header header{static_cast<uint32_t>(sizeof(header) + body.size()), opcode,
                                last_request_id_, kNodeId};
    Bytes message;
    append_struct(message, header);
    append_bytes(message, body);
    EXPECT_EQ(write(sockets_.parent.get(), message.data(), message.size()), header.len);
    EXPECT_EQ(state_.read_request(sockets_.child.get()).size(), header.len);
    return header;
  }

  FileDescriptor file_ = create_state_file();
  SharedMemory memory_{file_.get()};
  ConnectionState state_{memory_, /*listing_file=*/-1};
  SocketPair sockets_ = create_socket_pair().value();
  uint64_t last_request_id_ = 0;
};

TEST_F(ConnectionStateTest, ReplayedJournalDecidesEachChange) {
  for (const auto& [journal_id, sequence] : {std::pair(7U, 10U), {7U, 11U}, {8U, 1U}}) {
    const uint64_t request_id = receive_request(FUSE_UNLINK).unique;
    const auto* const request = std::bit_cast<const fuse_req*>(request_id);
    state_.set_current_request(request_id);
    state_.bind_current_request(request);
    state_.record_change(request, {.journal_id = journal_id, .sequence = sequence});
  }
  state_.record_journal_outcome({{.journal_id = 7, .last_sequence = 10}});
  const std::vector<RequestRecord> requests = state_.list_requests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[0].outcome, RequestRecord::Outcome::kCommitted);
  EXPECT_EQ(requests[1].outcome, RequestRecord::Outcome::kNoEffect);
  EXPECT_EQ(requests[2].outcome, RequestRecord::Outcome::kUnknown);
}

TEST_F(ConnectionStateTest, OpensAreRefusedBeforeTheHandleTableOverflows) {
  const FileDescriptor sink(open("/dev/null", O_WRONLY | O_CLOEXEC));
  uint64_t handle_count = 0;
  for (; state_.has_capacity_for(FUSE_OPEN) && !state_.has_overflowed(); ++handle_count) {
    state_.write_reply(sink.get(), receive_request(FUSE_OPEN), 0,
                       get_struct_bytes(fuse_open_out{.fh = handle_count + 1}));
  }
  EXPECT_FALSE(state_.has_overflowed());
  EXPECT_GT(handle_count, 2'000'000);
  EXPECT_FALSE(state_.has_capacity_for(FUSE_CREATE));
  EXPECT_TRUE(state_.has_capacity_for(FUSE_LOOKUP));
  EXPECT_TRUE(state_.has_capacity_for(FUSE_RELEASE));
  state_.write_reply(sink.get(),
                     receive_request(FUSE_RELEASE, get_struct_bytes(fuse_release_in{.fh = 1})), 0);
  EXPECT_TRUE(state_.has_capacity_for(FUSE_OPEN));
}

}  // namespace
}  // namespace tandemfs
