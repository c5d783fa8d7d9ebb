// The input is a list of literals and a buffer. Each vector level must find what a direct search
// does.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <cstdlib>

#include "unit/ids/direct_literal_search.h"

using namespace chainkeeper::ids;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  std::vector<Literal> literals(input.ConsumeIntegralInRange(1, 24));
  std::vector<std::uint32_t> other_indexes;
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    Literal& literal = literals[index];
    literal = {input.ConsumeRandomLengthString(LiteralScanner::kMaxLiteralBytes),
               input.ConsumeBool()};
    if (literal.bytes.empty()) return 0;
    if (literal.ignores_case) literal.bytes = to_lowercase(literal.bytes);
    if (!TextFilter::accepts_literal(literal)) other_indexes.push_back(index);
  }
  // Has no terminator, so the sanitizer detects a read after its end.
  const std::vector<char> buffer = input.ConsumeRemainingBytes<char>();
  const std::string_view bytes(buffer.data(), buffer.size());
  for (const VectorLevel level :
       {VectorLevel::kNone, VectorLevel::kAvx2, VectorLevel::kAvx512Vbmi}) {
    if (level > detect_vector_level()) break;
    const PayloadScanner scanner(literals, level);
    const PayloadScanner::Matchers matchers = scanner.make_matchers(other_indexes);
    LiteralHits hits;
    scanner.scan(bytes, std::array{&matchers}, hits);
    if (list_hits(hits, literals, bytes) !=
            search_directly(literals, bytes, /*accepts_cuts=*/true) ||
        scan_bytes(LiteralScanner(literals, level), literals, bytes) !=
            search_directly(literals, bytes, /*accepts_cuts=*/false)) {
      std::abort();
    }
  }
  return 0;
}
