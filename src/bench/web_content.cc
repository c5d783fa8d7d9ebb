#include "bench/web_content.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include <fmt/format.h>

#include "base/invariant.h"

namespace chainkeeper::bench {
namespace {

// In a fragment, "~w" stands for a word, "~t" for a sentence, "~n" for a number, "~i" for a short
// identifier, "~x" for hexadecimal digits and "~h" for a host name.
using Fragments = std::span<const std::string_view>;

constexpr std::string_view kWords =
    " the of and to in is for with on that this your from are more new all our about account "
    "action address album app archive article audio author banner basket button card category "
    "channel city client comment config contact content country data date default delivery detail "
    "device download email error event feed field file filter footer form gallery game group "
    "header help history home icon image index info item label language layout link list live "
    "location login market media member menu message mobile model music name network news offer "
    "option order page panel payment photo player policy price privacy product profile query "
    "region report result review score search season section service session setting share shop "
    "source sport status store story stream style support system team theme ticket time title "
    "token topic travel type update user value version video view weather widget window world ";

constexpr auto kHostNames =
    std::to_array<std::string_view>({"www.~w~w.com", "api.~w~w.com", "~w.~w.net", "cdn~n.~w~w.net",
                                     "~w-~n.~w.~w.com", "~w~w.org", "m.~w~w.co.uk", "~x.~w~w.com"});

constexpr auto kHtmlFragments = std::to_array<std::string_view>({
    "<p>~t. ~t, ~t.</p>\n",
    "<p class=\"~w\">~t <strong>~w ~w</strong> ~t &amp; ~t&nbsp;&#~n;</p>\n",
    "<div class=\"~w-~w ~w\" id=\"~w~n\" data-~w=\"~x\">\n    <span>~t</span>\n</div>\n",
    "        <li class=\"nav-item\"><a href=\"/~w/~w-~w.html\" title=\"~t\">~w</a></li>\n",
    "<a href=\"https://~h/~w?id=~n&amp;utm_source=~w\" target=\"_blank\" rel=\"noopener\">~t</a>",
    "<img src=\"https://~h/~w/~x.jpg\" width=\"~n\" height=\"~n\" alt=\"~t\" loading=\"lazy\">\n",
    "<h2 style=\"margin:0 auto;color:#333;font-size:~npx\">~t</h2>\n",
    "<script type=\"text/javascript\" src=\"/static/js/~w.~x.min.js\" async></script>\n",
    "<script>window.dataLayer=window.dataLayer||[];dataLayer.push({'~w':'~w'});</script>\n",
    "<link rel=\"stylesheet\" type=\"text/css\" href=\"/assets/css/~w.css?v=~n\">\n",
    "<meta property=\"og:~w\" content=\"~t\">\n",
    "<style>.~w>.~w{display:none;position:absolute;background:url(/~w.png) no-repeat}</style>\n",
    "<form method=\"post\" action=\"/~w\"><input type=\"hidden\" name=\"~w\" value=\"~x\"></form>",
    "<button type=\"submit\" class=\"btn btn-~w\" onclick=\"return ~w(this)\">~w</button>\n",
    "<table><tr><td align=\"left\">~w</td><td>~n</td><td>~t</td></tr></table>\n",
    "<svg xmlns=\"http://www.w3.org/2000/svg\"><path d=\"M~n ~nl~n-~nh~nv~nz\"/></svg>",
    "      </ul>\n    </div>\n  </section>\n  <!-- ~t -->\n  <section>\n    <div>\n      <ul>\n",
});

constexpr auto kScriptFragments = std::to_array<std::string_view>({
    "function ~i(~i,~i){return ~i&&~i.~w?~i.~w(~i):void 0}",
    "var ~i=document.getElementById(\"~w-~w\"),~i=~i.length,~i=null;",
    "for(var ~i=0;~i<~i.length;~i++)~i.push(~i[~i].~w);",
    R"(if("undefined"!=typeof ~i&&!~i.hasOwnProperty("~w"))throw new TypeError("~t");)",
    "~i.prototype.~w=function(~i){return this._~w=~i,this.~w.apply(this,arguments)};",
    "window.addEventListener(\"~w\",function(~i){~i.preventDefault(),setTimeout(~i,~n)},!1);",
    "const ~w=await fetch(`https://~h/api/v2/~w/${~i}`).then(~i=>~i.json());",
    R"(~i=~i.replace(/[^a-z0-9]+/gi,"-").toLowerCase().split("/").slice(~n).join("");)",
    "try{~i=JSON.parse(localStorage.getItem(\"~w\"))}catch(~i){console.error(\"~t\",~i)}",
    "Object.defineProperty(~i,\"__esModule\",{value:!0}),~i.exports=~i(~n);",
    R"((~i=document.createElement("div")).innerHTML=~i,~i.className="~w",~i.appendChild(~i);)",
    "switch(~i.type){case ~n:~i=Math.floor(~i/~n)|~i.charCodeAt(~i)<<8;break;default:return!1}",
    "\n/**\n * ~t.\n * @param {string} ~w ~t\n */\n",
    "    if (this.~w.indexOf(~w) !== -1) {\n      ~w.~w = window.location.href;\n    }\n",
});

constexpr auto kJsonFragments = std::to_array<std::string_view>({
    R"({"id":~n,"name":"~t","~w":true,"~w_~w":null},)",
    R"({"~w":{"url":"https://~h/~w/~x.webp","width":~n,"height":~n}},)",
    R"({"type":"~w","created_at":"2026-01-01T00:00:00.~nZ","tags":["~w","~w","~w"]},)",
    R"({"~w_id":"~x~x","description":"~t. ~t","~w":[~n,~n.~n,~n]},)",
});

constexpr auto kTargets = std::to_array<std::string_view>(
    {"/", "/~w/~w-~w-~n.html", "/static/~w/~w.~x.js", "/api/v2/~w?~w=~n&~w=~w%20~w&token=~x~x",
     "/~w/~n/~x.jpg", "/index.php?~w=~w&id=~n", "/~w/~w/~n/"});

constexpr auto kUserAgents = std::to_array<std::string_view>({
    ("Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/131.0.0.0 "
     "Mobile Safari/537.36"),
    ("Mozilla/5.0 (iPhone; CPU iPhone OS 18_1 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like "
     "Gecko) Version/18.1 Mobile/15E148 Safari/604.1"),
    "Dalvik/2.1.0 (Linux; U; Android 14; SM-A~n Build/UP1A.~n.007)",
    "~w/~n CFNetwork/1568.200.51 Darwin/24.1.0",
});

constexpr auto kOptionalRequestHeaders = std::to_array<std::string_view>(
    {"Accept: text/html,application/xhtml+xml,application/xml;q=0.9,image/webp,*/*;q=0.8\r\n",
     "Referer: http://~h/~w/~w\r\n", "Accept-Encoding: gzip, deflate\r\n",
     "Accept-Language: en-GB,en;q=0.9\r\n", "Cookie: ~w_id=~x~x; _ga=GA1.2.~n.~n; ~w=~w\r\n"});

std::string_view choose_fragment(Fragments fragments, Random& random) {
  return fragments[random.generate_below(fragments.size())];
}

std::string_view choose_word(Random& random) {
  const std::size_t begin = kWords.rfind(' ', random.generate_below(kWords.size() - 1)) + 1;
  return kWords.substr(begin, kWords.find(' ', begin) - begin);
}

void append_placeholder(char kind, Random& random, std::string& text) {
  if (kind == 'w' || kind == 't') text += choose_word(random);
  for (auto count = kind == 't' ? random.generate_between(2, 9) : 0; count > 0; --count) {
    text.append(" ").append(choose_word(random));
  }
  if (kind == 'n') text += std::to_string(random.generate_below(4U << random.generate_below(14)));
  if (kind == 'i') text += "etnrioasulcf"[random.generate_below(12)];
  if (kind == 'x') text += fmt::format("{:010x}", random.generate() >> 24U);
  if (kind == 'h') text += make_host_name(random);
}

std::string expand_fragment(std::string_view fragment, Random& random) {
  std::string text;
  for (std::size_t index = 0; index < fragment.size(); ++index) {
    fragment[index] == '~' ? append_placeholder(fragment[++index], random, text)
                           : text.push_back(fragment[index]);
  }
  return text;
}

struct TextFormat {
  std::string_view content_type;
  std::string_view prologue;
  Fragments fragments;
  std::string_view epilogue;
};

constexpr TextFormat kJsonFormat{"application/json", R"({"status":"ok","~w":[)", kJsonFragments,
                                 "{}]}"};
constexpr std::array kTextFormats{
    TextFormat{"text/html; charset=utf-8",
               "<!DOCTYPE html>\n<html lang=\"en\">\n<head>\n<meta charset=\"utf-8\">\n"
               "<title>~t</title>\n</head>\n<body>\n",
               kHtmlFragments, "</body>\n</html>\n"},
    TextFormat{"application/javascript", "!function(){\"use strict\";", kScriptFragments, "}();\n"},
    kJsonFormat};

std::string make_text(const TextFormat& format, std::size_t min_byte_count, Random& random) {
  std::string text = expand_fragment(format.prologue, random);
  while (text.size() < min_byte_count) {
    text += expand_fragment(choose_fragment(format.fragments, random), random);
  }
  return text.append(format.epilogue);
}

std::string compress_with_gzip(std::string text) {
  z_stream stream{};
  int status = deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, MAX_WBITS + 16,
                            /*memLevel=*/8, Z_DEFAULT_STRATEGY);
  CHECK_INVARIANT(status == Z_OK, "deflateInit2 returned {}", status);
  std::string compressed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(compressed.data());
  stream.avail_out = compressed.size();
  status = deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  CHECK_INVARIANT(status == Z_STREAM_END, "deflate returned {}", status);
  compressed.resize(stream.total_out);
  return compressed;
}

std::string format_body(std::string_view content_type, std::string_view body) {
  return fmt::format("Content-Type: {}\r\nContent-Length: {}\r\n\r\n{}", content_type, body.size(),
                     body);
}

// Returns the last headers and the body. Sizes are about log-uniform from 256 B to 256 KiB.
std::string make_response_body(Random& random) {
  const std::uint32_t min_byte_count = 256U << random.generate_below(10);
  const std::uint32_t byte_count = random.generate_between(min_byte_count, 2 * min_byte_count);
  const double kind = random.generate_fraction();
  if (kind < 0.1) return format_body("application/octet-stream", std::string(byte_count, '\0'));
  if (kind < 0.3) {
    return format_body("image/jpeg", "\xff\xd8\xff\xe0" + random.generate_bytes(byte_count));
  }
  const TextFormat& format = kTextFormats[random.generate_below(kTextFormats.size())];
  const std::string text = make_text(format, byte_count, random);
  if (kind < 0.7) return format_body(format.content_type, text);
  return "Content-Encoding: gzip\r\n" + format_body(format.content_type, compress_with_gzip(text));
}

std::string make_request(Random& random) {
  const bool is_post = random.generate_fraction() < 0.15;
  std::string head = is_post ? "POST " : "GET ";
  head += choose_fragment(kTargets, random);
  head += " HTTP/1.1\r\nHost: ~h\r\nConnection: keep-alive\r\nUser-Agent: ";
  head.append(choose_fragment(kUserAgents, random)).append("\r\n");
  for (const std::string_view header : kOptionalRequestHeaders) {
    if (random.generate_fraction() < 0.7) head += header;
  }
  head = expand_fragment(head, random);
  if (!is_post) return head + "\r\n";
  const std::uint32_t byte_count = 64U << random.generate_below(7);
  return head + format_body(kJsonFormat.content_type, make_text(kJsonFormat, byte_count, random));
}

}  // namespace

std::string make_host_name(Random& random) {
  return expand_fragment(choose_fragment(kHostNames, random), random);
}

HttpExchange make_http_exchange(Random& random) {
  HttpExchange exchange{
      make_request(random),
      expand_fragment("HTTP/1.1 200 OK\r\nServer: nginx\r\nDate: Thu, 01 Jan 2026 00:00:00 GMT\r\n"
                      "Connection: keep-alive\r\nCache-Control: max-age=~n\r\nETag: \"~x\"\r\n",
                      random)};
  exchange.response += make_response_body(random);
  return exchange;
}

HttpExchange make_http_download(bool is_text, std::size_t byte_count, Random& random) {
  const TextFormat& format = kTextFormats.front();
  return {expand_fragment("GET /~w HTTP/1.1\r\nHost: ~h\r\n\r\n", random),
          "HTTP/1.1 200 OK\r\n" +
              (is_text ? format_body(format.content_type, make_text(format, byte_count, random))
                       : format_body("application/octet-stream", std::string(byte_count, '\0')))};
}

}  // namespace chainkeeper::bench
