#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <type_traits>
#include <utility>

namespace tandemfs {

// A function without parameters, whose captures are stored without an allocation.
template <typename ResultType>
class InlineFunction {
 public:
  template <typename Function>
    requires(!std::is_same_v<Function, InlineFunction>)
  explicit InlineFunction(Function function)
      : invoke_(invoke_function<Function>), relocate_(relocate_function<Function>) {
    static_assert(sizeof(Function) <= sizeof(storage_) && alignof(Function) <= alignof(void*));
    new (storage_.data()) Function(std::move(function));
  }
  InlineFunction(InlineFunction&& other) noexcept
      : invoke_(other.invoke_), relocate_(std::exchange(other.relocate_, nullptr)) {
    relocate_(other.storage_.data(), storage_.data());
  }
  InlineFunction& operator=(InlineFunction&&) = delete;
  ~InlineFunction() {
    if (relocate_ != nullptr) {
      relocate_(storage_.data(), nullptr);
    }
  }

  ResultType operator()() const { return invoke_(storage_.data()); }

 private:
  template <typename Function>
  static ResultType invoke_function(const void* function) {
    return (*static_cast<const Function*>(function))();
  }
  // Destroys `source`, after moving it to `destination` unless that is null.
  template <typename Function>
  static void relocate_function(void* source, void* destination) {
    auto* const function = static_cast<Function*>(source);
    if (destination != nullptr) {
      new (destination) Function(std::move(*function));
    }
    std::destroy_at(function);
  }

  ResultType (*invoke_)(const void*);
  void (*relocate_)(void*, void*);
  alignas(void*) std::array<std::byte, 80> storage_;
};

}  // namespace tandemfs
