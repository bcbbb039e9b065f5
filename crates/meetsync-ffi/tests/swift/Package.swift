// swift-tools-version:5.9
// An app that depends on the Swift package. scripts/platforms/swift puts the two side by side.
import PackageDescription

let package = Package(
    name: "App",
    dependencies: [.package(path: "../Meetsync")],
    targets: [.executableTarget(name: "App", dependencies: ["Meetsync"], path: ".", sources: ["main.swift"])]
)
