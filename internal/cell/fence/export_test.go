package fence

// InstallRuntime is the first step of Install.
var InstallRuntime = installRuntime
