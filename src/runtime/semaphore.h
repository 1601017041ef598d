#pragma once

#include "runtime/wait.h"

namespace tandemfs {

// Grants at most `permit_count` permits at a time, in FIFO order. It must outlive them.
class Semaphore {
 public:
  // Construction requests it, and destruction returns it or cancels the request.
  class Permit : public ListHook {
   public:
    explicit Permit(Semaphore& semaphore) : semaphore_(semaphore) {
      semaphore.requests_.push_back(*this);
      semaphore.grant_permit();
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_granted_.is_set()) {
        ++semaphore_.free_count_;
        semaphore_.grant_permit();
      }
    }

    auto wait_for_grant() { return is_granted_.wait(); }

   private:
    friend class Semaphore;

    Semaphore& semaphore_;
    Event is_granted_;
  };

  explicit Semaphore(size_t permit_count) : free_count_(permit_count) {}

 private:
  void grant_permit() {
    if (free_count_ > 0 && !requests_.empty()) {
      --free_count_;
      requests_.front().is_granted_.set();
      requests_.pop_front();
    }
  }

  size_t free_count_;
  IntrusiveList<Permit> requests_;
};

}  // namespace tandemfs
