// swift-tools-version:5.9
// `build`, beside this file, adds the generated sources and the native library.
import PackageDescription

#if os(Linux)
let native = Target.systemLibrary(name: "MeetsyncFFI")
let linking: [LinkerSetting] = [.unsafeFlags(["-L", Context.packageDirectory]), .linkedLibrary("meetsync_ffi")]
let resources: [Resource] = []
#else
let native = Target.binaryTarget(name: "MeetsyncFFI", path: "MeetsyncFFI.xcframework")
let linking: [LinkerSetting] = []
let resources: [Resource] = [.copy("PrivacyInfo.xcprivacy")]
#endif

let package = Package(
    name: "Meetsync",
    platforms: [.iOS(.v13), .macOS(.v11)],
    products: [.library(name: "Meetsync", targets: ["Meetsync"])],
    targets: [
        native,
        .target(name: "Meetsync", dependencies: ["MeetsyncFFI"], resources: resources, linkerSettings: linking),
    ]
)
