import Foundation

/// The path to give `Device` as its `folder`, for a device that the app calls `name`. Ask for it at every start, since
/// an app's container moves.
///
/// The store and its second copy lie side by side in one folder below Application Support, which this keeps out of the
/// system's backups. A restored backup would lack the revocations that have come since.
public func deviceFolder(named name: String) throws -> String {
    let files = FileManager.default
    let support = try files.url(for: .applicationSupportDirectory, in: .userDomainMask, appropriateFor: nil, create: true)
    let parent = support.appendingPathComponent("meetsync", isDirectory: true).appendingPathComponent(name, isDirectory: true)
    try files.createDirectory(at: parent, withIntermediateDirectories: true)
    try excludeFromBackups(parent.path)
    return parent.appendingPathComponent("store").path
}

/// Keeps an existing folder, and all that is in it, out of the system's backups. It is for an app whose device lies
/// elsewhere: at every start, call it for the folder that holds both `folder` and `folder.revocations`, or for each.
public func excludeFromBackups(_ path: String) throws {
    #if canImport(Darwin)
    var folder = URL(fileURLWithPath: path, isDirectory: true)
    var values = URLResourceValues()
    values.isExcludedFromBackup = true
    try folder.setResourceValues(values)
    #endif
}
