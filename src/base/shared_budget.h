#pragma once

// A process's limit on a resource that any number of consumers draw from, on any threads.
//
// A consumer may hold as much as remains free, so n busy ones get 1/(n + 1) each, and one that is
// stuck cannot exhaust the budget. A consumer that holds nothing is never refused. It therefore
// waits only for its own releases, and the sum is at most the capacity plus, for each consumer, its
// guaranteed amount or one acquisition.

#include <algorithm>
#include <atomic>
#include <boost/core/noncopyable.hpp>
#include <cstdint>

namespace tandemfs {

class SharedBudget {
 public:
  // `guaranteed_amount` is for each consumer, in addition to `capacity`.
  constexpr SharedBudget(int64_t capacity, int64_t guaranteed_amount)
      : free_amount_(capacity), guaranteed_amount_(guaranteed_amount) {}

  // What one consumer holds. Belongs to one thread.
  class Share : boost::noncopyable {
   public:
    explicit Share(SharedBudget& budget) : budget_(budget) {}
    ~Share() { release(held_amount_); }

    bool try_acquire(int64_t amount) {
      const int64_t excess = get_excess(held_amount_ + amount);
      if (amount > 0 && held_amount_ > 0 && excess > 0 && excess > budget_.free_amount_) {
        return false;
      }
      set_held_amount(held_amount_ + amount);
      return true;
    }
    void release(int64_t amount) { set_held_amount(held_amount_ - amount); }

   private:
    int64_t get_excess(int64_t amount) const {
      return std::max<int64_t>(amount - budget_.guaranteed_amount_, 0);
    }
    void set_held_amount(int64_t amount) {
      if (const int64_t increase = get_excess(amount) - get_excess(held_amount_); increase != 0) {
        budget_.free_amount_ -= increase;
      }
      held_amount_ = amount;
    }

    SharedBudget& budget_;
    int64_t held_amount_ = 0;
  };

 private:
  std::atomic<int64_t> free_amount_;
  const int64_t guaranteed_amount_;
};

}  // namespace tandemfs
