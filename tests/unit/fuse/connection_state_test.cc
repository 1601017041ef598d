#include "fuse/restart/connection_state.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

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

  RequestRecord& receive_request(uint32_t opcode, ByteSpan body = {}) {
    return receive_request(state_, opcode, body);
  }

  RequestRecord& receive_request(ConnectionState& state, uint32_t opcode, ByteSpan body) {
    last_request_id_ += 2;
    const fuse_in_header header{static_cast<uint32_t>(sizeof(header) + body.size()), opcode,
                                last_request_id_, kNodeId};
    Bytes message;
    append_struct(message, header);
    append_bytes(message, body);
    EXPECT_EQ(write(sockets_.parent.get(), message.data(), message.size()), header.len);
    const ReceivedRequest received = state.read_request(sockets_.child.get());
    EXPECT_EQ(received.message.size(), header.len);
    return *received.record;
  }

  void answer_request(RequestRecord& request, ByteSpan body = {}) {
    EXPECT_TRUE(state_.write_reply(sink_.get(), request.header.unique, &request, 0, body));
    state_.erase_request(request);
  }

  FileDescriptor file_ = create_state_file();
  OverflowDescriptors no_files_;
  SharedMemory memory_{file_.get()};
  ConnectionState state_{memory_, no_files_, no_files_};
  SocketPair sockets_ = create_socket_pair().value();
  FileDescriptor sink_{open("/dev/null", O_WRONLY | O_CLOEXEC)};
  uint64_t last_request_id_ = 0;
};

TEST_F(ConnectionStateTest, ReplayedJournalDecidesEachChange) {
  for (const auto& [journal_id, sequence] : {std::pair(7U, 10U), {7U, 11U}, {8U, 1U}}) {
    receive_request(FUSE_UNLINK).record_change({.journal_id = journal_id, .sequence = sequence});
  }
  state_.record_journal_outcome({{.journal_id = 7, .last_sequence = 10}});
  const std::vector<RequestRecord*> requests = state_.list_requests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[0]->outcome, RequestRecord::Outcome::kCommitted);
  EXPECT_EQ(requests[1]->outcome, RequestRecord::Outcome::kNoEffect);
  EXPECT_EQ(requests[2]->outcome, RequestRecord::Outcome::kUnknown);
}

TEST_F(ConnectionStateTest, LongMessagesStayIntactUntilTheirRequestsAreErased) {
  std::vector<std::pair<RequestRecord*, Bytes>> requests;
  for (size_t index = 0; index < 2000; ++index) {
    const Bytes body(1 + index * 7919 % 30'000, static_cast<uint8_t>(index));
    requests.emplace_back(&receive_request(FUSE_WRITE, body), body);
    if (index % 3 != 0) {
      const auto answered = requests.begin() + static_cast<ptrdiff_t>(index * 31 % requests.size());
      answer_request(*answered->first);
      requests.erase(answered);
    }
  }
  for (const auto& [record, body] : requests) {
    const ByteSpan message = state_.get_message(*record);
    ASSERT_EQ(message.size(), sizeof(fuse_in_header) + body.size());
    ASSERT_TRUE(std::ranges::equal(message.last(body.size()), body));
  }
}

TEST_F(ConnectionStateTest, MessageBeyondTheCapacityIsNotStored) {
  const Bytes body(64 * kKibibyte);
  RequestRecord& first = receive_request(FUSE_WRITE, body);
  size_t stored_bytes = body.size();
  while (stored_bytes < kGibibyte &&
         !state_.get_message(receive_request(FUSE_WRITE, body)).empty()) {
    stored_bytes += body.size();
  }
  EXPECT_GE(stored_bytes, 32 * kMebibyte);
  EXPECT_LE(stored_bytes, 40 * kMebibyte);
  answer_request(first);
  EXPECT_FALSE(state_.get_message(receive_request(FUSE_WRITE, body)).empty());
}

// The next process recovers its mounts one after another, from their common MessageStore.
TEST_F(ConnectionStateTest, NewMessageDoesNotOverwriteThatOfAMountWhichIsNotYetRecovered) {
  ConnectionState second_mount(memory_, &state_);
  second_mount.recover_state(kNoDevice);
  const Bytes old_body(10'000, 'a');
  receive_request(second_mount, FUSE_WRITE, old_body);

  SharedMemory next_memory(file_.get());
  ConnectionState next_first_mount(next_memory, no_files_, no_files_);
  ConnectionState next_second_mount(next_memory, &next_first_mount);
  next_first_mount.recover_state(sink_.get());
  receive_request(next_first_mount, FUSE_WRITE, Bytes(10'000, 'b'));
  next_second_mount.recover_state(sink_.get());

  const std::vector<RequestRecord*> requests = next_second_mount.list_requests();
  ASSERT_EQ(requests.size(), 1);
  const ByteSpan message = next_second_mount.get_message(*requests.front());
  ASSERT_EQ(message.size(), sizeof(fuse_in_header) + old_body.size());
  EXPECT_TRUE(std::ranges::equal(message.last(old_body.size()), old_body));
}

TEST_F(ConnectionStateTest, OpensAreRefusedBeforeTheHandleTableOverflows) {
  uint64_t handle_count = 0;
  for (; state_.has_capacity_for(FUSE_OPEN) && !state_.has_overflowed(); ++handle_count) {
    answer_request(receive_request(FUSE_OPEN),
                   get_struct_bytes(fuse_open_out{.fh = handle_count + 1}));
  }
  EXPECT_FALSE(state_.has_overflowed());
  EXPECT_GT(handle_count, 2'000'000);
  EXPECT_FALSE(state_.has_capacity_for(FUSE_CREATE));
  EXPECT_TRUE(state_.has_capacity_for(FUSE_LOOKUP));
  EXPECT_TRUE(state_.has_capacity_for(FUSE_RELEASE));
  answer_request(receive_request(FUSE_RELEASE, get_struct_bytes(fuse_release_in{.fh = 1})));
  EXPECT_TRUE(state_.has_capacity_for(FUSE_OPEN));
}

}  // namespace
}  // namespace tandemfs
